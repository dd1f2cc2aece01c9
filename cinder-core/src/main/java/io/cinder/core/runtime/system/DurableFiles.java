package io.cinder.core.runtime.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/// File system changes that survive a power loss once the call returns. Every call blocks.
public final class DurableFiles {
    private interface Publisher {
        void publishFile(Path temporaryFile) throws IOException;
    }

    private DurableFiles() {}

    /// Creates `directory` and its missing ancestors.
    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncPath(parent);
        }
    }

    /// Creates `directory` if it is missing, and sets its mode to 0700.
    public static void createPrivateDirectory(Path directory) throws IOException {
        createDirectories(directory);
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }

    public static void writePrivateFile(Path file, String text) throws IOException {
        writePrivateFile(file, text.getBytes(UTF_8));
    }

    /// Atomically replaces `file` by one with mode 0600, which is the mode of a new temporary file.
    public static void writePrivateFile(Path file, byte[] contents) throws IOException {
        publishFile(file, contents, temporaryFile -> Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE));
    }

    /// Like [#writePrivateFile], but has no effect if `file` exists.
    public static void writePrivateFileIfAbsent(Path file, byte[] contents) throws IOException {
        publishFile(file, contents, temporaryFile -> {
            try {
                linkOrMoveFile(temporaryFile, file);
            } catch (FileAlreadyExistsException _) {
                // The first writer's contents stay.
            }
        });
    }

    /// A link fails atomically if `target` exists. Without hard links, only a check before the rename is possible.
    private static void linkOrMoveFile(Path source, Path target) throws IOException {
        try {
            Files.createLink(target, source);
        } catch (FileAlreadyExistsException failure) {
            throw failure;
        } catch (FileSystemException | UnsupportedOperationException _) {
            Files.move(source, target);
        }
    }

    private static void publishFile(Path file, byte[] contents, Publisher publisher) throws IOException {
        Path directory = requireNonNull(file.toAbsolutePath().getParent());
        Path temporaryFile = Files.createTempFile(directory, null, null);
        try {
            Files.write(temporaryFile, contents);
            // A rename can reach the disk before the contents, which would replace the old file by an empty one.
            syncPath(temporaryFile);
            publisher.publishFile(temporaryFile);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        syncPath(directory);
    }

    /// Syncs the contents of a file, or the entries of a directory.
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
