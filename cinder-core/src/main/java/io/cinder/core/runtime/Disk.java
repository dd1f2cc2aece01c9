package io.cinder.core.runtime;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/// The data directory of a process. Thread-safe. Every call blocks, so it belongs in a [Workers] task or in start-up.
///
/// Paths are relative and use `/`; the empty path is the root. A creation, rename or deletion survives power loss
/// only after [#syncDirectory] on its parent.
public interface Disk {
    /// Creates an empty file, and fails if `path` exists.
    DiskFile createFile(String path) throws IOException;

    /// Creates a file and deletes it while it is open, so that a crash leaves none of its contents behind.
    default DiskFile createTemporaryFile(String path) throws IOException {
        delete(path);
        DiskFile file = createFile(path);
        try {
            delete(path);
        } catch (IOException failure) {
            file.close();
            throw failure;
        }
        return file;
    }

    /// Opens an existing file for reading and writing.
    DiskFile openFile(String path) throws IOException;

    boolean exists(String path) throws IOException;

    default long getFileSizeBytes(String path) throws IOException {
        try (DiskFile file = openFile(path)) {
            return file.getSizeBytes();
        }
    }

    /// Creates a directory and its missing parents, durably.
    void createDirectories(String path) throws IOException;

    /// Returns the sorted names of the entries of a directory.
    List<String> listDirectory(String path) throws IOException;

    /// Like [#listDirectory], in any order, which is cheaper for a large directory.
    default void visitEntries(String path, Consumer<String> visitor) throws IOException {
        listDirectory(path).forEach(visitor);
    }

    /// Returns a number that changes with the entries of a directory, at far less cost than a listing. Changes that
    /// are less than 2 s apart may share a stamp.
    long getChangeStamp(String path) throws IOException;

    /// Atomically moves a file, replacing any file at `targetPath`.
    void renameFile(String sourcePath, String targetPath) throws IOException;

    /// Deletes a file or an empty directory, if it exists. Open handles stay readable.
    void delete(String path) throws IOException;

    void syncDirectory(String path) throws IOException;

    long getUsableBytes() throws IOException;

    long getCapacityBytes() throws IOException;
}
