package io.cinder.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.cinder.core.runtime.system.DurableFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Writes the class data sharing archive for the next start, which then needs about half of the CPU time.
///
/// A launcher enables this with `-XX:SharedArchiveFile` and `-XX:DumpLoadedClassList`. The JVM starts without an
/// archive that is missing, damaged or of other jars, and only then is it replaced.
final class ClassArchiver {
    private static final Logger LOG = LoggerFactory.getLogger(ClassArchiver.class);

    /// An archive is valid only for equal values of these flags.
    private static final List<String> LAYOUT_FLAGS = List.of("UseCompressedOops", "UseCompactObjectHeaders");

    private ClassArchiver() {}

    /// Blocks for several seconds if the archive needs replacing. A failure is only logged.
    static void updateArchive() {
        String archive = getFlagValue("SharedArchiveFile");
        String classList = getFlagValue("DumpLoadedClassList");
        if (archive.isEmpty()
                || classList.isEmpty()
                || System.getProperty("java.vm.info").contains("sharing")) {
            return;
        }
        // The nodes of a local cluster share one archive.
        try (var lockFile =
                FileChannel.open(Path.of(archive + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lockFile.tryLock() != null && !isNewerThanProcess(Path.of(archive))) {
                writeArchive(
                        Path.of(classList), Path.of(archive).toAbsolutePath(), System.getProperty("java.class.path"));
                LOG.info("Wrote classArchive={}", archive);
            }
        } catch (IOException failure) {
            LOG.warn("Cannot write classArchive={}, so the next start is slower: {}", archive, failure.toString());
        }
    }

    static void writeArchive(Path classList, Path archive, String classPath) throws IOException {
        // This JVM may be appending a line.
        String lines = Files.readString(classList, StandardCharsets.ISO_8859_1);
        Path completeList = Files.writeString(
                Path.of(archive + ".list"),
                lines.substring(0, lines.lastIndexOf('\n') + 1),
                StandardCharsets.ISO_8859_1);
        Path partialArchive = Path.of(archive + ".partial");
        Path logFile = Path.of(archive + ".log");
        int exitCode = new ProcessBuilder(createDumpCommand(completeList, partialArchive, classPath))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start()
                .onExit()
                .join()
                .exitValue();
        if (exitCode != 0) {
            throw new IOException("The dump ended with exitCode=%d; see %s".formatted(exitCode, logFile));
        }
        DurableFiles.syncPath(partialArchive);
        Files.move(partialArchive, archive, StandardCopyOption.ATOMIC_MOVE);
    }

    private static List<String> createDumpCommand(Path classList, Path archive, String classPath) {
        List<String> command = new ArrayList<>(List.of(
                "nice",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xshare:dump",
                "-Xmx256m",
                "-XX:SharedClassListFile=" + classList,
                "-XX:SharedArchiveFile=" + archive,
                "--class-path=" + classPath));
        LAYOUT_FLAGS.forEach(
                flag -> command.add("-XX:" + (Boolean.parseBoolean(getFlagValue(flag)) ? "+" : "-") + flag));
        // The options of the module system must be equal too.
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(argument -> argument.startsWith("--"))
                .forEach(command::add);
        return command;
    }

    private static boolean isNewerThanProcess(Path file) throws IOException {
        return Files.exists(file)
                && Files.getLastModifiedTime(file).toMillis()
                        > ManagementFactory.getRuntimeMXBean().getStartTime();
    }

    private static String getFlagValue(String name) {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue();
    }
}
