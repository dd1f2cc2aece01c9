package io.cinder.storage.log;

import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.DiskMonitor;
import io.cinder.storage.file.FileLease;
import java.util.LinkedHashMap;
import java.util.Map;

/// Frees the *tails* of sealed log files, which follow their last records, when the disk needs that space. It belongs
/// to the event loop.
///
/// Large records leave up to half of the log unused. Copying the segments out frees that too, but needs space itself.
/// A disk with enough space keeps the tails, because a truncated file is not recycled.
final class LogTruncator {
    private final Environment environment;
    private final DiskMonitor diskMonitor;
    private final Map<DataFile, Long> tailBytesByFile = new LinkedHashMap<>();

    LogTruncator(Environment environment, DiskMonitor diskMonitor) {
        this.environment = environment;
        this.diskMonitor = diskMonitor;
    }

    void addSealedFile(DataFile file, long usedBytes) {
        if (usedBytes < file.getSizeBytes()) {
            tailBytesByFile.put(file, file.getSizeBytes() - usedBytes);
            truncateFilesIfNeeded();
        }
    }

    void removeFile(DataFile file) {
        tailBytesByFile.remove(file);
    }

    void truncateFilesIfNeeded() {
        long tailBytes =
                tailBytesByFile.values().stream().mapToLong(Long::longValue).sum();
        if (!diskMonitor.allowsUnusedBytes(tailBytes)) {
            tailBytesByFile.forEach(this::truncateFile);
            tailBytesByFile.clear();
        }
    }

    private void truncateFile(DataFile file, long tailBytes) {
        // A running checkpoint may be about to recycle a file without live segments.
        if (file.getLiveBytes() == 0 || file.isMissing()) {
            return;
        }
        var lease = new FileLease();
        lease.addFile(file);
        Futures.addCallback(
                environment.workers().submit(WorkClass.LOG_IO, () -> {
                    try (lease) {
                        file.truncateTo(file.getSizeBytes() - tailBytes);
                        return file;
                    }
                }),
                environment.scheduler(),
                _ -> diskMonitor.refreshSpace(),
                failure -> diskMonitor.reportFailure("truncate path=" + file.getPath(), failure));
    }
}
