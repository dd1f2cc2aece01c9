package io.cinder.tests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.CommandOutput;
import io.cinder.tests.harness.NativeTool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class LocaleTest {
    @TempDir
    Path directory;

    @Test
    @EnabledOnOs(OS.LINUX)
    void launcherSelectsUtf8IfOneCategoryNamesAnAbsentLocale() throws IOException {
        Path launcher = writeScript("cinder", Files.readString(Path.of("../bin/cinder")));
        writeScript("java-home", "#!/bin/sh\necho " + directory);
        writeScript("java", "#!/bin/sh\necho LC_ALL=$LC_ALL");
        CommandOutput output = NativeTool.requireTool("env")
                .run("-u", "LC_ALL", "LANG=C.UTF-8", "LC_TIME=xx_XX.UTF-8", launcher.toString(), "sql");
        assertThat(output.text()).contains("LC_ALL=C.UTF-8");
    }

    @Test
    void refusesArgumentThatTheLocaleCouldNotDecode() {
        CommandOutput output =
                CommandOutput.runCinder("sql", "--dir=" + directory, "DELETE FROM stores WHERE city <> 'Z\uFFFDrich'");
        assertThat(output.text()).contains("U+FFFD", "locale");
        assertThat(output.exitCode()).isEqualTo(2);
    }

    private Path writeScript(String name, String text) throws IOException {
        Path file = Files.createDirectories(directory.resolve("bin")).resolve(name);
        return Files.setPosixFilePermissions(
                Files.writeString(file, text), PosixFilePermissions.fromString("rwx------"));
    }
}
