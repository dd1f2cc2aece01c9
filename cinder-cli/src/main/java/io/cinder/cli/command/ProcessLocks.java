package io.cinder.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/// Keeps the commands of one user on one machine from loading similar files concurrently. A key is one byte of an
/// empty lock file, so the operating system releases it when its process ends. Not thread-safe.
final class ProcessLocks implements Closeable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /// Never closed, because that would release all locks of the process.
    private static final Supplier<Optional<FileChannel>> LOCK_FILE = Suppliers.memoize(ProcessLocks::openLockFile);

    private final String tableName;
    private final List<FileLock> locks = new ArrayList<>();

    ProcessLocks(String tableName) {
        this.tableName = tableName;
    }

    /// Blocks until it has all `labels`, or another command loads under `rowsLabel`, which the cluster commits once.
    void lockLabels(String rowsLabel, List<String> labels) throws IOException {
        FileChannel file = LOCK_FILE.get().orElse(null);
        while (file != null && !tryLockAll(file, labels)) {
            close();
            boolean isLoading = !tryLockKey(file, "loading/" + rowsLabel, /* isShared= */ true);
            close();
            if (isLoading) {
                return;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        if (file != null) {
            // If another command's probe prevents this, that command only waits longer.
            var _ = tryLockKey(file, "loading/" + rowsLabel, /* isShared= */ false);
        }
    }

    @Override
    public void close() throws IOException {
        while (!locks.isEmpty()) {
            locks.removeLast().release();
        }
    }

    private boolean tryLockAll(FileChannel file, List<String> labels) throws IOException {
        for (String label : labels) {
            if (!tryLockKey(file, label, /* isShared= */ false)) {
                return false;
            }
        }
        return true;
    }

    private boolean tryLockKey(FileChannel file, String key, boolean isShared) throws IOException {
        try {
            FileLock lock = file.tryLock(hashText(tableName + "/" + key), 1, isShared);
            return lock != null && locks.add(lock);
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private static long hashText(String text) {
        return Hashing.murmur3_128().hashString(text, UTF_8).asLong() >>> 2;
    }

    /// Returns empty without a writable temporary directory, as in a read-only container.
    private static Optional<FileChannel> openLockFile() {
        Path path = Path.of(
                System.getProperty("java.io.tmpdir"),
                "cinder-load-" + hashText(System.getProperty("user.name")) + ".lock");
        try {
            return Optional.of(FileChannel.open(
                    path,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    LinkOption.NOFOLLOW_LINKS));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
