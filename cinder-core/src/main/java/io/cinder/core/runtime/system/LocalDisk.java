package io.cinder.core.runtime.system;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A directory of the local file system, locked against other processes while it is open. Thread-safe.
public final class LocalDisk implements Disk, Closeable {
    private static final String LOCK_FILE_NAME = "lock";

    private final Path root;
    private @Nullable FileChannel lockFile;

    /// Finding it reads the mount table.
    private volatile @Nullable FileStore fileStore;

    private LocalDisk(Path root) {
        this.root = root;
    }

    /// Creates `directory` if it is missing, denies other users access to it, and locks it.
    public static LocalDisk open(Path directory) throws IOException {
        LocalDisk disk = openLazily(directory);
        disk.createDirectories("");
        return disk;
    }

    /// Like [#open], but leaves those steps to the first successful [#createDirectories], for a disk that may be
    /// broken.
    public static LocalDisk openLazily(Path directory) {
        return new LocalDisk(directory.toAbsolutePath().normalize());
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        return new LocalFile(resolvePath(path), FileChannel.open(resolvePath(path), CREATE_NEW, READ, WRITE));
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        return new LocalFile(resolvePath(path), FileChannel.open(resolvePath(path), READ, WRITE));
    }

    @Override
    public boolean exists(String path) {
        // Files.exists would report an I/O error as absence.
        return !Files.notExists(resolvePath(path));
    }

    @Override
    public long getFileSizeBytes(String path) throws IOException {
        return Files.size(resolvePath(path));
    }

    @Override
    public synchronized void createDirectories(String path) throws IOException {
        if (lockFile == null || !exists(LOCK_FILE_NAME)) {
            lockRoot();
        }
        // Without the monitor, a second caller could find the directory and return before it is durable.
        DurableFiles.createDirectories(resolvePath(path));
    }

    @Override
    public List<String> listDirectory(String path) throws IOException {
        List<String> names = new ArrayList<>();
        visitEntries(path, names::add);
        return names.stream().sorted().toList();
    }

    @Override
    public void visitEntries(String path, Consumer<String> visitor) throws IOException {
        Path lockPath = root.resolve(LOCK_FILE_NAME);
        try (DirectoryStream<Path> entries =
                Files.newDirectoryStream(resolvePath(path), entry -> !entry.equals(lockPath))) {
            entries.forEach(entry -> visitor.accept(String.valueOf(entry.getFileName())));
        } catch (DirectoryIteratorException failure) {
            throw failure.getCause();
        }
    }

    @Override
    public long getChangeStamp(String path) throws IOException {
        return Files.getLastModifiedTime(resolvePath(path)).to(TimeUnit.NANOSECONDS);
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        Files.move(resolvePath(sourcePath), resolvePath(targetPath), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void delete(String path) throws IOException {
        Files.deleteIfExists(resolvePath(path));
    }

    @Override
    public void syncDirectory(String path) throws IOException {
        DurableFiles.syncPath(resolvePath(path));
    }

    @Override
    public long getUsableBytes() throws IOException {
        return getFileStore().getUsableSpace();
    }

    @Override
    public long getCapacityBytes() throws IOException {
        return getFileStore().getTotalSpace();
    }

    @Override
    public synchronized void close() throws IOException {
        if (lockFile != null) {
            lockFile.close();
            lockFile = null;
        }
    }

    /// It runs again after the directory has been emptied or replaced.
    private void lockRoot() throws IOException {
        close();
        DurableFiles.createPrivateDirectory(root);
        fileStore = Files.getFileStore(root);
        FileChannel opened = FileChannel.open(root.resolve(LOCK_FILE_NAME), CREATE, WRITE);
        if (opened.tryLock() == null) {
            opened.close();
            throw new IOException("Data directory %s is in use by another process".formatted(root));
        }
        lockFile = opened;
    }

    private FileStore getFileStore() throws IOException {
        FileStore known = fileStore;
        return known != null ? known : Files.getFileStore(root);
    }

    private Path resolvePath(String path) {
        Path resolved = root.resolve(path).normalize();
        checkArgument(resolved.startsWith(root), "path=%s is outside the data directory %s", path, root);
        return resolved;
    }
}
