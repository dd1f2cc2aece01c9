package io.cinder.core.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
    @TempDir
    Path directory;

    @Test
    void readsWrittenBytesAfterRenameAndReopen() throws IOException {
        byte[] expected = new byte[1_500_000];
        new Random(1).nextBytes(expected);
        try (var disk = LocalDisk.open(directory);
                var file = disk.createFile("temporary")) {
            file.writeFully(7, ByteBuffer.wrap(expected));
            file.sync();
            disk.createDirectories("log/old");
            disk.renameFile("temporary", "log/old/1");
        }
        try (var disk = LocalDisk.open(directory);
                var file = disk.openFile("log/old/1")) {
            byte[] actual = new byte[expected.length];
            file.readFully(7, ByteBuffer.wrap(actual));
            assertThat(actual).isEqualTo(expected);
            assertThat(disk.listDirectory("")).containsExactly("log");
            assertThatThrownBy(() -> file.readFully(8, ByteBuffer.wrap(actual))).isInstanceOf(EOFException.class);
        }
    }

    @Test
    void deniesOtherUsersAccessToExistingDirectory() throws IOException {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

        LocalDisk.open(directory).close();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
                .isEqualTo("rwx------");
    }

    @Test
    void rejectsPathOutsideDirectory() throws IOException {
        try (var disk = LocalDisk.open(directory.resolve("data"))) {
            assertThatThrownBy(() -> disk.createFile("../other")).hasMessageContaining("outside");
        }
    }
}
