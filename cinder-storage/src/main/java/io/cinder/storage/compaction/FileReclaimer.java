package io.cinder.storage.compaction;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.FileKind;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.log.LoggedSegment;
import io.cinder.storage.replica.LocalStorage;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/// Copies the live segments out of old log files and sparse shared files, so that a checkpoint can release those
/// files. It belongs to the event loop.
public final class FileReclaimer {
    /// A shared file is emptied below this share of live bytes, which bounds its disk use to 1.5 times its data.
    private static final double MIN_LIVE_FRACTION = 2.0 / 3;
    /// Bounds the time for which one pass occupies a worker.
    private static final long MAX_PASS_BYTES = 128 << 20;

    private final LocalStorage storage;
    private final Duration reclaimDelay;
    private boolean running;

    public FileReclaimer(LocalStorage storage, Duration reclaimDelay) {
        this.storage = storage;
        this.reclaimDelay = reclaimDelay;
    }

    /// Starts a pass over the files that are due, unless one is running.
    public void reclaimFiles() {
        Set<DataFile> files = running ? Set.of() : selectFiles();
        if (files.isEmpty()) {
            return;
        }
        running = true;
        List<Relocation> relocations = planRelocations(files);
        List<StoredSegment> sources = relocations.stream()
                .flatMap(relocation -> relocation.segments().stream())
                .toList();
        SegmentFileWriter writer = storage.directory().createWriter();
        Futures.addCallback(
                storage.readSegments(WorkClass.BACKGROUND, sources, () -> copySegments(relocations, files, writer)),
                storage.getScheduler(),
                completions -> {
                    completions.forEach(Runnable::run);
                    writer.close();
                    running = false;
                },
                failure -> {
                    storage.diskMonitor().reportFailure("copy segments out of old files", failure);
                    writer.close();
                    running = false;
                });
    }

    private Set<DataFile> selectFiles() {
        Set<DataFile> files = new HashSet<>();
        long remainingBytes = Math.min(MAX_PASS_BYTES, storage.diskMonitor().getUsableBytes() / 2);
        for (DataFile file : storage.directory().getFiles()) {
            if (isDue(file)) {
                storage.directory().sealSharedFile(file);
                if (file.getLiveBytes() > 0
                        && remainingBytes > 0
                        && file.getLiveBytes() < storage.diskMonitor().getUsableBytes()) {
                    files.add(file);
                    remainingBytes -= file.getLiveBytes();
                }
            }
        }
        return files;
    }

    private boolean isDue(DataFile file) {
        boolean reclaimable =
                file.getKind() == FileKind.LOG || file.getLiveBytes() < MIN_LIVE_FRACTION * file.getSizeBytes();
        return file.hasSyncFailed()
                || (reclaimable && file.getTimeSinceLastWrite().compareTo(reclaimDelay) >= 0);
    }

    private List<Relocation> planRelocations(Set<DataFile> files) {
        List<Relocation> relocations = new ArrayList<>();
        for (Replica replica : storage.replicas().getReplicas()) {
            for (Rowset rowset : replica.getRowsets()) {
                if (usesAnyFile(rowset, files)) {
                    relocations.add(new Relocation(
                            rowset.getSegments(),
                            copies -> replaceRowset(replica, rowset, copies),
                            failure -> storage.handleReadFailure("relocate", replica, List.of(rowset), failure)));
                }
            }
        }
        for (LoggedSegment segment : storage.pending().listSegments()) {
            if (files.contains(segment.stored().file())) {
                relocations.add(new Relocation(
                        List.of(segment.stored()),
                        copies -> storage.pending().relocateSegment(segment, copies.getFirst()),
                        failure -> handleUnreadableSegment(segment, failure)));
            }
        }
        return relocations;
    }

    /// A read error may be transient, so only missing bytes remove a segment that may have been acknowledged.
    private void handleUnreadableSegment(LoggedSegment segment, CinderException failure) {
        if (failure.getCode() == ErrorCode.CORRUPT_DATA) {
            storage.pending().removeCorruptSegment(segment);
        } else {
            storage.diskMonitor().reportFailure("relocate part=" + segment.part(), failure);
        }
    }

    private static boolean usesAnyFile(Rowset rowset, Set<DataFile> files) {
        for (StoredSegment segment : rowset.getSegments()) {
            if (files.contains(segment.file())) {
                return true;
            }
        }
        return false;
    }

    private void replaceRowset(Replica replica, Rowset rowset, List<StoredSegment> copies) {
        if (replica.containsRowset(rowset)) {
            storage.replicas()
                    .installRowset(replica, new Rowset(rowset.getVersions(), rowset.getLoadTransactionId(), copies));
        }
    }

    /// Runs in a worker, and returns what the event loop must do for each relocation.
    private static List<Runnable> copySegments(
            List<Relocation> relocations, Set<DataFile> files, SegmentFileWriter writer) throws IOException {
        List<Runnable> completions = new ArrayList<>();
        for (Relocation relocation : relocations) {
            try {
                List<StoredSegment> copies = new ArrayList<>();
                for (StoredSegment segment : relocation.segments()) {
                    copies.add(files.contains(segment.file()) ? writer.copySegment(segment) : segment);
                }
                completions.add(() -> relocation.onCopied().accept(copies));
            } catch (CinderException failure) {
                writer.discardSegment();
                completions.add(() -> relocation.onReadFailure().accept(failure));
            }
        }
        return completions;
    }

    /// The segments of one rowset, or one pending segment.
    private record Relocation(
            List<StoredSegment> segments,
            Consumer<List<StoredSegment>> onCopied,
            Consumer<CinderException> onReadFailure) {}
}
