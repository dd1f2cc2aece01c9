package io.cinder.storage.log;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.replica.Prepare;
import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.DiskMonitor;
import io.cinder.storage.file.FileConfig;
import io.cinder.storage.file.FileKind;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.segment.PackDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Appends the large segments of each tablet to its [PackFile] on one disk. It belongs to the event loop.
///
/// One write runs at a time in each file, and those that arrive meanwhile form the next. A full file gets no new
/// transactions, but still gets the further segments of its own, so that it holds whole loads.
public final class PackWriter {
    /// No push sends a tablet this much at once. Larger writes use other threads, so that no push waits behind them.
    private static final long MIN_BULK_WRITE_BYTES = 8 << 20;

    /// A load that makes its file this many times the usual size continues in another.
    private static final int MAX_SIZE_RATIO = 8;

    private final Environment environment;
    private final DataDirectory directory;
    private final DiskMonitor diskMonitor;
    private final FileConfig config;

    /// As with the queue of the log, a refusal means that the disk has stalled.
    private final MemoryReservation queueMemory;

    /// Oldest first.
    private final ListMultimap<TabletId, PackFile> openPacks =
            MultimapBuilder.linkedHashKeys().arrayListValues(2).build();

    private final ListMultimap<TransactionId, Write> runningWrites = ArrayListMultimap.create();
    private List<LogPosition> unreadPositions = List.of();
    private Consumer<LoggedSegment> onDurable = _ -> {};

    /// The segments that one request has for one tablet.
    static final class Write {
        final PartId part;
        final List<Prepare.PendingSegment> segments;
        final long sizeBytes;
        final CompletableFuture<Void> result = new CompletableFuture<>();

        Write(PartId part, List<Prepare.PendingSegment> segments) {
            this.part = part;
            this.segments = segments;
            long totalBytes = 0;
            for (Prepare.PendingSegment segment : segments) {
                totalBytes += segment.bytes().remaining();
            }
            sizeBytes = totalBytes;
        }

        boolean containsSegment(Prepare.PendingSegment segment) {
            return part.tabletId().equals(segment.tabletId())
                    && Iterables.any(segments, own -> own.segmentIndex() == segment.segmentIndex());
        }
    }

    public PackWriter(
            Environment environment,
            DataDirectory directory,
            DiskMonitor diskMonitor,
            FileConfig config,
            MemoryPool queuePool) {
        this.environment = environment;
        this.directory = directory;
        this.diskMonitor = diskMonitor;
        this.config = config;
        this.queueMemory = queuePool.openReservation("writes of pack files");
    }

    /// Returns the segments of pack files that a checkpoint does not cover, and makes those files durable. It blocks.
    ///
    /// A file that the checkpoint does not name is newer, or its deletion was not durable. The parts of the latter
    /// kind belong to closed transactions, and are deleted again.
    ///
    /// @param positions from [#listPositions]
    /// @param fileNumbers those of the files with segments of the checkpoint
    public static List<LoggedSegment> recoverSegments(
            DataDirectory directory, List<LogPosition> positions, Set<Long> fileNumbers) throws IOException {
        Map<Long, LogPosition> positionsByFile = Maps.uniqueIndex(positions, LogPosition::fileNumber);
        List<LoggedSegment> segments = new ArrayList<>();
        for (DataFile file : directory.getFileTable().getFiles()) {
            LogPosition position = positionsByFile.get(file.getNumber());
            if (file.getKind() == FileKind.PACK && (position != null || !fileNumbers.contains(file.getNumber()))) {
                file.syncRecoveredContents();
                segments.addAll(PackFileFormat.readPages(file, position == null ? 0 : position.fileOffset()));
            }
        }
        if (!segments.isEmpty()) {
            directory.syncDirectory();
        }
        return segments;
    }

    /// Returns the end of the segments that were passed to `onDurable`, for each file that may have further ones.
    public List<LogPosition> listPositions() {
        List<LogPosition> positions = new ArrayList<>(unreadPositions);
        positions.removeIf(position ->
                directory.getFileTable().findFile(position.fileNumber()).isEmpty());
        for (PackFile pack : openPacks.values()) {
            if (pack.file != null) {
                positions.add(new LogPosition(pack.file.getNumber(), Math.toIntExact(pack.durableBytes)));
            }
        }
        return positions;
    }

    /// Returns the open files without a running write.
    public List<PackFile> listIdlePacks() {
        return openPacks.values().stream().filter(pack -> pack.writes.isEmpty()).toList();
    }

    public boolean isFull(PackFile pack) {
        return pack.acceptedBytes >= config.packFileBytes();
    }

    /// Ends the appends to one of [#listIdlePacks]. The caller then calls [PackFile#releaseFile].
    public void closePack(PackFile pack) {
        openPacks.remove(pack.tabletId, pack);
    }

    /// No file from before this call gets further pages.
    ///
    /// @param positions those of the checkpoint. Those of missing files stay, because the files may return.
    void start(List<LogPosition> positions, Consumer<LoggedSegment> onDurable) {
        this.onDurable = onDurable;
        unreadPositions = positions.stream()
                .filter(position -> directory
                        .getFileTable()
                        .findFile(position.fileNumber())
                        .filter(DataFile::isMissing)
                        .isPresent())
                .toList();
    }

    List<Write> listRunningWrites(TransactionId transactionId) {
        return List.copyOf(runningWrites.get(transactionId));
    }

    /// Starts `write`, unless it is small and no open file has earlier segments of its part.
    boolean tryStartWrite(Write write) {
        PackFile pack = findPack(write.part, /* requiresTransaction= */ true);
        if (pack == null && write.sizeBytes < config.minPackedBytes()) {
            return false;
        }
        if (runningWrites.isEmpty()) {
            queueMemory.forceAddBytes(write.sizeBytes);
        } else if (!queueMemory.tryAddBytes(write.sizeBytes)) {
            write.result.completeExceptionally(new CinderException(
                    ErrorCode.OVERLOADED,
                    "The writes of pack files are behind by queuedBytes=%d".formatted(queueMemory.getSizeBytes())));
            return true;
        }
        if (pack == null) {
            pack = findPack(write.part, /* requiresTransaction= */ false);
        }
        if (pack == null) {
            pack = new PackFile(write.part.tabletId());
            openPacks.put(pack.tabletId, pack);
        }
        runningWrites.put(write.part.transactionId(), write);
        pack.transactionIds.add(write.part.transactionId());
        pack.acceptedBytes += write.sizeBytes;
        pack.writes.add(write);
        if (pack.writes.size() == 1) {
            writeBatch(pack);
        }
        return true;
    }

    private @Nullable PackFile findPack(PartId part, boolean requiresTransaction) {
        long maxBytes = config.packFileBytes() * (requiresTransaction ? MAX_SIZE_RATIO : 1);
        for (PackFile pack : openPacks.get(part.tabletId())) {
            if (pack.isUsable()
                    && pack.acceptedBytes < maxBytes
                    && (!requiresTransaction || pack.transactionIds.contains(part.transactionId()))) {
                return pack;
            }
        }
        return null;
    }

    private void writeBatch(PackFile pack) {
        List<Write> batch = List.copyOf(pack.writes);
        boolean isBulk = Iterables.any(batch, write -> write.sizeBytes >= MIN_BULK_WRITE_BYTES);
        DataFile existing = pack.file;
        Futures.addCallback(
                environment
                        .workers()
                        .submit(
                                isBulk ? WorkClass.BULK_IO : WorkClass.LOG_IO,
                                () -> appendPages(existing, pack.lease, batch)),
                environment.scheduler(),
                segments -> completeBatch(pack, batch, segments),
                cause -> failPack(pack, cause));
    }

    private List<LoggedSegment> appendPages(@Nullable DataFile existing, FileLease lease, List<Write> batch)
            throws IOException {
        DataFile file = existing != null ? existing : directory.createFile(FileKind.PACK, lease);
        List<LoggedSegment> segments = PackFileFormat.appendPages(file, batch);
        file.sync();
        if (existing == null) {
            directory.syncDirectory();
        }
        return segments;
    }

    private void completeBatch(PackFile pack, List<Write> batch, List<LoggedSegment> segments) {
        pack.file = segments.getFirst().stored().getFile();
        pack.durableBytes = pack.file.getSizeBytes();
        for (LoggedSegment segment : segments) {
            StoredSegment stored = segment.stored();
            pack.pages.add(new PackDirectory.Page(
                    stored.getFileOffset(),
                    (int) stored.getSizeBytes(),
                    /* version= */ 0,
                    segment.part().transactionId()));
            onDurable.accept(segment);
        }
        removeWrites(pack, batch);
        if (!pack.writes.isEmpty()) {
            writeBatch(pack);
        }
        batch.forEach(write -> write.result.complete(null));
    }

    /// Nothing may follow a page that is incomplete. The earlier ones stay valid, and get no directory.
    private void failPack(PackFile pack, CinderException cause) {
        CinderException failure = diskMonitor.reportWriteFailure("append to a pack file", cause);
        List<Write> failed = List.copyOf(pack.writes);
        removeWrites(pack, failed);
        closePack(pack);
        pack.releaseFile();
        failed.forEach(write -> write.result.completeExceptionally(failure));
    }

    private void removeWrites(PackFile pack, List<Write> oldest) {
        pack.writes.subList(0, oldest.size()).clear();
        for (Write write : oldest) {
            runningWrites.remove(write.part.transactionId(), write);
            queueMemory.addBytes(-write.sizeBytes);
        }
    }
}
