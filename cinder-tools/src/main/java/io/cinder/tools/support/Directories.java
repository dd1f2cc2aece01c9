package io.cinder.tools.support;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/// Operations on whole directory trees.
public final class Directories {
    private Directories() {}

    public static void deleteTree(Path directory) {
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /// Replaces `target` by a copy of `source`, which no process may be writing.
    public static void copyTree(Path source, Path target) {
        deleteTree(target);
        try (Stream<Path> paths = Files.walk(source)) {
            MoreFiles.createParentDirectories(target);
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path).toString()));
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /// Returns the total size of the files. A file that is deleted meanwhile counts as empty.
    public static long getSizeBytes(Path directory) {
        return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile()))
                .filter(File::isFile)
                .mapToLong(File::length)
                .sum();
    }
}
