package io.cinder.core.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changesNothingInDirectoryThatReplacedItsOwn(boolean hasLockFile) throws IOException {
        Path root = directory.resolve("root");
        Path other = Files.createDirectory(directory.resolve("other"));
        Files.writeString(other.resolve("checkpoint"), "other");
        if (hasLockFile) {
            LocalDisk.open(other).close();
        }
        try (var disk = LocalDisk.open(root);
                var file = disk.createFile("checkpoint")) {
            Files.move(root, directory.resolve("hidden"));
            Files.move(other, root);

            List<ThrowingCallable> operations = List.of(
                    file::sync,
                    () -> file.writeUncached(0, ByteBuffer.allocate(4096)),
                    () -> file.readUncached(0, ByteBuffer.allocate(1)),
                    () -> disk.openFile("checkpoint"),
                    () -> disk.createFile("new"),
                    () -> disk.createDirectories("data"),
                    () -> disk.listDirectory(""),
                    () -> disk.renameFile("checkpoint", "renamed"),
                    () -> disk.delete("checkpoint"));
            operations.forEach(operation -> assertThatThrownBy(operation).hasMessageContaining("has been replaced"));
        }
        assertThat(root.resolve("checkpoint")).hasContent("other");
    }

    @ParameterizedTest
    @ValueSource(strings = {"emptied", "deleted", "recreated"})
    void continuesInEmptyDirectory(String change) throws IOException {
        Path root = directory.resolve("root");
        Path empty = Files.createDirectory(directory.resolve("empty"));
        try (var disk = LocalDisk.open(root)) {
            Files.delete(root.resolve("lock"));
            if (!change.equals("emptied")) {
                Files.delete(root);
            }
            if (change.equals("recreated")) {
                Files.move(empty, root);
                disk.createFile("identity").close();
            }
            disk.createDirectories("data");
            disk.createFile("data/1").close();
            assertThat(root.resolve("lock")).exists();
        }
    }
}
