package io.cinder.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Keeps the commands of one user on one machine from loading similar files concurrently. A key is one byte of an
/// empty lock file, so the operating system releases it when its process ends. Not thread-safe.
final class ProcessLocks implements Closeable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /// Never closed, because that would release all locks of the process.
    private static final Supplier<Optional<FileChannel>> LOCK_FILE = Suppliers.memoize(ProcessLocks::openLockFile);

    /// By position in the file, on which a process can have only one lock. Guarded by itself.
    private static final Map<Long, HeldLock> HELD_LOCKS = new HashMap<>();

    /// @param fileLock null without a lock file, which leaves only the exclusion within this process
    private record HeldLock(@Nullable FileLock fileLock, boolean isShared, Set<ProcessLocks> owners) {}

    private final String tableName;
    private final Runnable onWait;
    private final List<Long> positions = new ArrayList<>();

    /// @param tableName includes the cluster's ID
    /// @param onWait runs once if [#lockLabels] has to wait
    ProcessLocks(String tableName, Runnable onWait) {
        this.onWait = onWait;
        this.tableName = tableName;
    }

    /// Blocks until it has all `labels`, or another command loads under `rowsLabel`, which the cluster commits once.
    ///
    /// @param writtenLabels those that the file may commit. It only reads the others, and shares their locks,
    ///     because unrelated files have some in common, such as that of the first line `[`.
    void lockLabels(String rowsLabel, Iterable<String> labels, Set<String> writtenLabels) throws IOException {
        boolean hasWaited = false;
        while (!tryLockAll(labels, writtenLabels)) {
            close();
            boolean isLoading = !tryLockKey("loading/" + rowsLabel, /* isShared= */ true);
            close();
            if (isLoading) {
                return;
            }
            if (!hasWaited) {
                hasWaited = true;
                onWait.run();
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        // If another command's probe prevents this, that command only waits longer.
        var _ = tryLockKey("loading/" + rowsLabel, /* isShared= */ false);
    }

    @Override
    public void close() throws IOException {
        synchronized (HELD_LOCKS) {
            while (!positions.isEmpty()) {
                long position = positions.removeLast();
                HeldLock lock = requireNonNull(HELD_LOCKS.get(position));
                lock.owners().remove(this);
                if (lock.owners().isEmpty()) {
                    HELD_LOCKS.remove(position);
                    if (lock.fileLock() != null) {
                        lock.fileLock().release();
                    }
                }
            }
        }
    }

    private boolean tryLockAll(Iterable<String> labels, Set<String> writtenLabels) throws IOException {
        for (String label : labels) {
            if (!tryLockKey(label, /* isShared= */ !writtenLabels.contains(label))) {
                return false;
            }
        }
        return true;
    }

    private boolean tryLockKey(String key, boolean isShared) throws IOException {
        long position = hashText(tableName + "/" + key);
        FileChannel file = LOCK_FILE.get().orElse(null);
        synchronized (HELD_LOCKS) {
            HeldLock lock = HELD_LOCKS.get(position);
            if (lock == null) {
                FileLock fileLock = file == null ? null : file.tryLock(position, 1, isShared);
                if (file != null && fileLock == null) {
                    return false;
                }
                lock = new HeldLock(fileLock, isShared, new HashSet<>());
                HELD_LOCKS.put(position, lock);
            } else if (!isShared || !lock.isShared()) {
                return false;
            }
            if (lock.owners().add(this)) {
                positions.add(position);
            }
            return true;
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
