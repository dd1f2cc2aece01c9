package io.cinder.coordinator.consensus;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.DiskFile;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.transport.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Copies the leader's checkpoint to the local disk. Confined to the event loop; files are written on workers.
///
/// A download keeps the immutable files, whole or partial, of earlier downloads from the same store. So it resumes
/// after a failure or a restart, and when the leader takes a newer snapshot meanwhile, it copies only the new files.
final class CheckpointDownloader {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDownloader.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

    /// The writeback of gigabytes at once would delay every other sync on the disk by seconds.
    private static final int SYNC_INTERVAL_BYTES = 4 << 20;

    private record MissingRange(String fileName, long offset, long fileSizeBytes) {}

    private final MemberContext context;
    private final Disk disk;
    /// Verifying a large store again could outlast the leader's snapshot interval, so no download would be installed.
    /// Only the tasks of the running download use this set.
    private final Set<String> verifiedFiles = new HashSet<>();
    private boolean downloading;
    private @Nullable Download finishedDownload;

    CheckpointDownloader(MemberContext context) {
        this.context = context;
        this.disk = context.environment().disk();
    }

    /// Starts a download unless one is running. The leader repeats its offer, so a failure needs no retry here.
    void startDownload(Address source, long snapshotIndex) {
        if (downloading) {
            return;
        }
        downloading = true;
        finishedDownload = null;
        Futures.addCallback(
                context.rpc()
                        .call(source, new CheckpointSource.ListFiles(snapshotIndex), REQUEST_TIMEOUT)
                        .thenCompose(manifest -> new Download(source, snapshotIndex, manifest).copyFiles()),
                context.getScheduler(),
                download -> {
                    downloading = false;
                    finishedDownload = download;
                },
                failure -> {
                    downloading = false;
                    LOG.warn(
                            "Cannot download snapshotIndex={} from {}: {}",
                            snapshotIndex,
                            source,
                            failure.getMessage());
                    if (failure.getCode() == ErrorCode.CORRUPT_DATA || failure.getCode() == ErrorCode.DISK_FAILURE) {
                        context.rpc().send(source, new CheckpointVerifier.DownloadFailed(snapshotIndex));
                    }
                });
    }

    boolean isDownloaded(long snapshotIndex) {
        return finishedDownload != null && finishedDownload.snapshotIndex == snapshotIndex;
    }

    /// Durably moves the files of the finished download to the directory of their snapshot.
    void commitDownload() throws IOException {
        Download download = requireNonNull(finishedDownload);
        finishedDownload = null;
        String target = CheckpointDirectories.prepareSnapshotPath(disk, download.snapshotIndex);
        disk.createDirectories(target);
        for (String fileName : download.sizesByName.keySet()) {
            disk.renameFile(download.getPath(fileName), CheckpointSource.resolveFile(target, fileName));
        }
        disk.syncDirectory(target);
        CheckpointDirectories.deleteDirectories(disk, CheckpointDirectories::isDownloadPath);
    }

    private final class Download {
        private final Address source;
        private final long snapshotIndex;
        private final Map<String, Long> sizesByName;
        private final String directory;
        private final CompletableFuture<Download> result = new CompletableFuture<>();

        Download(Address source, long snapshotIndex, CheckpointSource.Manifest manifest) {
            this.source = source;
            this.snapshotIndex = snapshotIndex;
            this.sizesByName = manifest.sizesByName();
            this.directory = CheckpointDirectories.getDownloadPath(manifest.generation());
        }

        CompletableFuture<Download> copyFiles() {
            continueAfter(context.runInBackground(this::prepareFiles), this::copyNextChunk);
            return result;
        }

        private Deque<MissingRange> prepareFiles() throws IOException {
            CheckpointDirectories.deleteDirectories(
                    disk, path -> CheckpointDirectories.isDownloadPath(path) && !path.equals(directory));
            disk.createDirectories(directory);
            for (String fileName : disk.listDirectory(directory)) {
                if (!sizesByName.containsKey(fileName) || !context.store().isImmutableFile(fileName)) {
                    disk.delete(getPath(fileName));
                }
            }
            verifiedFiles.retainAll(disk.listDirectory(directory));
            Deque<MissingRange> ranges = new ArrayDeque<>();
            for (Map.Entry<String, Long> entry : sizesByName.entrySet()) {
                String path = getPath(entry.getKey());
                try (DiskFile file = disk.exists(path) ? disk.openFile(path) : disk.createFile(path)) {
                    addRange(ranges, new MissingRange(entry.getKey(), file.getSizeBytes(), entry.getValue()));
                }
            }
            long missingBytes = ranges.stream()
                    .mapToLong(range -> range.fileSizeBytes() - range.offset())
                    .sum();
            LOG.info("Downloading snapshotIndex={} from {}: missingBytes={}", snapshotIndex, source, missingBytes);
            return ranges;
        }

        private void copyNextChunk(Deque<MissingRange> ranges) {
            if (ranges.isEmpty()) {
                continueAfter(context.runInBackground(this::verifyFiles), result::complete);
                return;
            }
            MissingRange range = ranges.removeFirst();
            var request = new CheckpointSource.ReadFile(snapshotIndex, range.fileName(), range.offset());
            continueAfter(
                    context.rpc()
                            .call(source, request, REQUEST_TIMEOUT)
                            .thenCompose(chunk -> context.runInBackground(() -> writeChunk(range, chunk.bytes()))),
                    remainder -> {
                        addRange(ranges, remainder);
                        copyNextChunk(ranges);
                    });
        }

        private MissingRange writeChunk(MissingRange range, ByteBuffer bytes) throws IOException {
            try (DiskFile file = disk.openFile(getPath(range.fileName()))) {
                file.writeFully(range.offset(), bytes);
                if (file.getSizeBytes() / SYNC_INTERVAL_BYTES > range.offset() / SYNC_INTERVAL_BYTES) {
                    file.sync();
                }
                return new MissingRange(range.fileName(), file.getSizeBytes(), range.fileSizeBytes());
            }
        }

        private Download verifyFiles() throws IOException {
            try {
                for (String fileName : sizesByName.keySet()) {
                    try (DiskFile file = disk.openFile(getPath(fileName))) {
                        file.sync();
                    }
                }
                context.store().verifyCheckpoint(directory, verifiedFiles);
                verifiedFiles.addAll(sizesByName.keySet());
                return this;
            } catch (IOException | CinderException failure) {
                // Power loss may have torn a partial file, so the next download must not reuse it.
                CheckpointDirectories.deleteDirectories(disk, directory::equals);
                throw failure;
            }
        }

        private String getPath(String fileName) {
            return CheckpointSource.resolveFile(directory, fileName);
        }

        private <T> void continueAfter(CompletableFuture<T> step, Consumer<T> nextStep) {
            Futures.addCallback(step, context.getScheduler(), nextStep, result::completeExceptionally);
        }

        private static void addRange(Deque<MissingRange> ranges, MissingRange range) {
            if (range.offset() < range.fileSizeBytes()) {
                ranges.addFirst(range);
            }
        }
    }
}
