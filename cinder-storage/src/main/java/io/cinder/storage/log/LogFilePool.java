package io.cinder.storage.log;

import static java.util.Objects.requireNonNull;

import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.file.FileKind;
import io.cinder.storage.file.FileLease;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/// Prepares the next log file in advance, from a recycled file if there is one. It belongs to the event loop.
///
/// Overwriting allocated blocks makes an fsync independent of the file system's journal, and reuses cached pages.
final class LogFilePool {
    /// Linux sizes a file's cached pages by the write that creates them, and each sync then handles a whole page.
    private static final int ZERO_FILL_BUFFER_BYTES = 16 << 10;

    private final Environment environment;
    private final DataDirectory directory;
    private final FileConfig config;
    private final Deque<RecycledFile> recycledFiles = new ArrayDeque<>();
    private @Nullable CompletableFuture<LogFile> nextFile;
    private long lastTakeNanos;

    private record RecycledFile(DataFile file, FileLease lease) {}

    LogFilePool(Environment environment, DataDirectory directory, FileConfig config) {
        this.environment = environment;
        this.directory = directory;
        this.config = config;
    }

    /// Returns the next file, and prepares the one after it. Files are returned by ascending number.
    CompletableFuture<LogFile> takeFile() {
        lastTakeNanos = environment.scheduler().getNanoTime();
        prepareNextFile();
        return requireNonNull(nextFile).thenApply(file -> {
            nextFile = null;
            prepareNextFile();
            return file;
        });
    }

    void prepareNextFile() {
        if (nextFile == null || nextFile.isCompletedExceptionally()) {
            RecycledFile recycled = recycledFiles.pollLast();
            long salt = environment.random().nextLong();
            nextFile = environment.workers().submit(WorkClass.LOG_IO, () -> initializeFile(recycled, salt));
        }
    }

    /// Keeps an unused log file for reuse, and returns false if the pool is full.
    boolean offerFile(DataFile file) {
        if ((long) recycledFiles.size() * config.logFileBytes() >= config.logCacheBytes()
                || file.getSizeBytes() != config.logFileBytes()
                || file.hasSyncFailed()
                || file.isPurged()
                || file.isMissing()
                || isIdle()) {
            return false;
        }
        var lease = new FileLease();
        lease.addFile(file);
        recycledFiles.add(new RecycledFile(file, lease));
        return true;
    }

    /// Lets the recycled files be deleted once loads have stopped.
    void releaseIdleFiles() {
        if (isIdle()) {
            releaseRecycledFiles();
        }
    }

    /// Marks the next file as purged, which may be a recycled one that is getting its new number.
    CompletableFuture<?> purgeNextFile() {
        return nextFile == null
                ? CompletableFuture.allOf()
                : nextFile.thenAccept(next -> next.file().markPurged()).exceptionally(_ -> null);
    }

    /// Requires that no [#takeFile] is waiting.
    void releasePurgedFiles() {
        if (nextFile != null
                && nextFile.state() == Future.State.SUCCESS
                && nextFile.resultNow().file().isPurged()) {
            nextFile.resultNow().lease().close();
            nextFile = null;
            prepareNextFile();
        }
    }

    void releaseRecycledFiles() {
        recycledFiles.forEach(recycled -> recycled.lease().close());
        recycledFiles.clear();
    }

    private boolean isIdle() {
        return environment.scheduler().getNanoTime() - lastTakeNanos
                > 2 * config.reclaimDelay().toNanos();
    }

    private LogFile initializeFile(@Nullable RecycledFile recycled, long salt) throws IOException {
        FileLease lease = recycled != null ? recycled.lease() : new FileLease();
        DataFile file = recycled != null ? recycled.file() : directory.createFile(FileKind.LOG, lease);
        try {
            fillWithZeros(file);
            // The new salt is durable before the new number, so recovery never replays the old records.
            file.writeRange(0, LogFormat.encodeHeader(salt));
            file.sync();
            if (recycled != null) {
                file = directory.renumberFile(file, lease);
            }
            directory.syncDirectory();
            return new LogFile(file, salt, lease);
        } catch (IOException failure) {
            lease.close();
            throw failure;
        }
    }

    private void fillWithZeros(DataFile file) throws IOException {
        long missingBytes = config.logFileBytes() - file.getSizeBytes();
        ByteBuffer zeros = ByteBuffer.allocate((int) Math.min(ZERO_FILL_BUFFER_BYTES, missingBytes));
        for (; missingBytes > 0; missingBytes -= zeros.capacity()) {
            file.writeRange(file.getSizeBytes(), zeros.slice(0, (int) Math.min(zeros.capacity(), missingBytes)));
        }
    }
}
