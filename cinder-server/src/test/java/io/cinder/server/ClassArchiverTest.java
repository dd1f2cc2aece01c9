package io.cinder.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiverTest {
    @TempDir
    Path directory;

    @Test
    void replacesArchiveAlthoughLastLineOfClassListIsIncomplete() throws IOException {
        Path archive = Files.writeString(directory.resolve("classes.jsa"), "stale");

        writeArchive("java/lang/Object id: 0\n@lambda-pro", archive);

        assertThat(Files.size(archive)).isGreaterThan(1 << 20);
    }

    @Test
    void publishesNoArchiveWhenDumpFails() {
        Path archive = directory.resolve("classes.jsa");

        assertThatThrownBy(() -> writeArchive("@lambda-pro\n", archive)).hasMessageContaining("exitCode=1");
        assertThat(archive).doesNotExist();
    }

    private void writeArchive(String classList, Path archive) throws IOException {
        ClassArchiver.writeArchive(Files.writeString(directory.resolve("classes.list"), classList), archive, "");
    }
}
