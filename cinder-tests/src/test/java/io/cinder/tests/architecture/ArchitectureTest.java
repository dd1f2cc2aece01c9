package io.cinder.tests.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.google.common.base.Splitter;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.GivenClassesConjunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.cinder");

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            core        | core
            format      | core format
            sql         | core format sql
            protocol    | core protocol
            storage     | core protocol storage
            coordinator | core protocol coordinator
            load        | core format sql protocol storage load
            query       | core format sql protocol storage query
            server      | core format sql protocol storage coordinator load query server
            client      | client
            """)
    void moduleUsesOnlyAllowedModules(String module, String allowedModules) {
        String[] allowedPackages = Splitter.on(' ')
                .splitToStream(allowedModules)
                .map(ArchitectureTest::getPackages)
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage(getPackages(module))
                .should()
                .dependOnClassesThat(resideInAPackage("io.cinder..").and(resideOutsideOfPackages(allowedPackages)))
                .check(CLASSES);
    }

    /// The packages of `protocol` are exempt: they group messages by topic, and messages embed those of other topics.
    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.cinder.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(resideInAPackage(getPackages("protocol")), resideInAPackage(getPackages("protocol")))
                .check(CLASSES);
    }

    @Test
    void historyCheckerIsIndependentOfTheSystemThatItChecks() {
        noClasses()
                .that()
                .resideInAPackage(getPackages("bench.history"))
                .should()
                .dependOnClassesThat(resideInAPackage("io.cinder..")
                        .and(resideOutsideOfPackages(getPackages("bench.history"), getPackages("tools.support"))))
                .check(CLASSES);
    }

    @Test
    void onlyAdapterPackageUsesInternalsOfMicroRaft() {
        noClasses()
                .that()
                .resideOutsideOfPackage(getPackages("coordinator.consensus.microraft"))
                .should()
                .dependOnClassesThat(resideInAPackage("io.microraft.impl.."))
                .check(CLASSES);
    }

    /// Many processes share one JVM in the simulation.
    @Test
    void staticFieldsAreFinal() {
        fields().that().areStatic().should().beFinal().check(CLASSES);
    }

    /// Each of these would keep a simulation from replaying identically from its seed.
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = ':', textBlock = """
            system time      : java.lang.System.(nanoTime|currentTimeMillis).*|java.time.\\w+.(now|system\\w*)\\(\\)
            unseeded random  : .*(Random.<init>\\(\\)|ThreadLocalRandom|SecureRandom|UUID.randomUUID|Math.random).*
            threads          : java.lang.Thread\\W.*|java.util.(Timer|concurrent.(Executors|ForkJoinPool|\\w*PoolExecutor))\\W.*
            implicit threads : java.util.*\\.(\\w+Async|orTimeout|completeOnTimeout|delayedExecutor|parallel\\w*)\\(.*
            files and sockets: (java.nio.file.Files|java.nio.channels|java.net|io.netty)\\..*
            """)
    void protocolCodeUsesOnlyItsEnvironment(String resource, String forbiddenMembers) {
        Predicate<String> isForbidden = Pattern.compile(forbiddenMembers).asMatchPredicate();
        selectProtocolCode()
                .should()
                .accessTargetWhere(describe(
                        "it provides " + resource,
                        access -> isForbidden.test(access.getTarget().getFullName())))
                .check(CLASSES);
    }

    /// Excludes the real implementations of what the simulation substitutes.
    private static GivenClassesConjunction selectProtocolCode() {
        return noClasses()
                .that()
                .resideInAnyPackage(Stream.of(
                                "protocol",
                                "coordinator",
                                "storage",
                                "load.transaction",
                                "load.push",
                                "load.routine",
                                "query.scan")
                        .map(ArchitectureTest::getPackages)
                        .toArray(String[]::new))
                .and()
                .resideOutsideOfPackages(getPackages("protocol.transport"), getPackages("coordinator.store"));
    }

    private static String getPackages(String prefix) {
        return "io.cinder." + prefix + "..";
    }
}
