package io.cinder.storage.purge;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.correction.PollPurgePass;
import io.cinder.protocol.correction.ReadPurgeScope;
import io.cinder.storage.checkpoint.Checkpointer;
import io.cinder.storage.checkpoint.FinishedPasses;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.replica.PendingPart;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Runs this node's passes of [TablePurge]s, one at a time. It belongs to the event loop.
///
/// A pass advances only when it is polled, so one whose caller has failed stops after its current step.
public final class PurgeService {
    private static final int MAX_PASS_COUNT = 16;

    /// Exceeds the time in which a caller replaces a lost poll.
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);

    private enum Phase {
        STARTING,
        RELEASING_FILES,
        ERASING,
        FINISHED
    }

    private static final class Pass {
        Phase phase = Phase.STARTING;
        CompletableFuture<?> step = CompletableFuture.allOf();
        boolean hasErasedRows;
        LongSupplier countEarlierScans = () -> 0;
        Cancellable pollTimer = () -> {};

        /// Workers read it too.
        volatile boolean isAbandoned;

        /// The published version of each replica that had a gap when the pass started.
        @Nullable
        Map<Replica, Long> requiredVersions;

        void checkActive() {
            if (isAbandoned) {
                throw new CinderException(
                        ErrorCode.TIMEOUT, "The purge was not polled within pollTimeout=" + POLL_TIMEOUT);
            }
        }
    }

    private final Scheduler scheduler;
    private final int epoch;
    private final SegmentStore segments;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final Checkpointer checkpointer;
    private final FinishedPasses finishedPasses;
    private final LongSupplier appliedIndex;
    private final ReplicaEraser eraser;
    private final ResultFileTracker resultFiles;
    private final SequencedMap<Long, Pass> passes = new LinkedHashMap<>();
    private CompletableFuture<?> runningErasure = CompletableFuture.allOf();

    /// @param appliedIndex supplies the log index through which publish events are applied
    public PurgeService(
            Scheduler scheduler,
            int epoch,
            PendingStore pending,
            Checkpointer checkpointer,
            LongSupplier appliedIndex,
            ReplicaEraser eraser,
            ResultFileTracker resultFiles) {
        this.scheduler = scheduler;
        this.epoch = epoch;
        this.segments = eraser.segments();
        this.replicas = eraser.replicas();
        this.pending = pending;
        this.checkpointer = checkpointer;
        this.finishedPasses = checkpointer.getFinishedPasses();
        this.appliedIndex = appliedIndex;
        this.eraser = eraser;
        this.resultFiles = resultFiles;
    }

    public CompletableFuture<PollPurgePass.Response> pollPass(PollPurgePass request) {
        Pass pass = Objects.requireNonNullElseGet(passes.remove(request.passId()), Pass::new);
        if (pass.step.isCompletedExceptionally()) {
            return CompletableFuture.failedFuture(pass.step.exceptionNow());
        }
        pass.pollTimer.cancel();
        pass.pollTimer = scheduler.schedule(POLL_TIMEOUT, () -> pass.isAbandoned = true);
        passes.putLast(request.passId(), pass);
        if (passes.size() > MAX_PASS_COUNT) {
            passes.pollFirstEntry();
        }
        return CompletableFuture.completedFuture(new PollPurgePass.Response(
                advancePass(pass, request),
                pass.hasErasedRows,
                finishedPasses.getIncarnation(),
                finishedPasses.containsPass(request.scope().tableId(), request.previousPassId())));
    }

    /// Returns what the pass waits for, or null if it has finished.
    private @Nullable String advancePass(Pass pass, PollPurgePass request) {
        String remainingWork = null;
        while (remainingWork == null && pass.step.state() == Future.State.SUCCESS) {
            switch (pass.phase) {
                case STARTING -> remainingWork = startPass(pass, request);
                case RELEASING_FILES -> remainingWork = releaseFiles(pass);
                case ERASING -> remainingWork = startErasure(pass, request);
                case FINISHED -> {
                    return null;
                }
            }
        }
        return Objects.requireNonNullElse(remainingWork, "checking and rewriting segments");
    }

    private @Nullable String startPass(Pass pass, PollPurgePass request) {
        String obstacle = findUncheckableData(request.scope());
        if (obstacle == null) {
            obstacle = findEarlierGap(pass, request.scope());
        }
        if (obstacle == null && request.onlyCheckpoints()) {
            pass.phase = Phase.FINISHED;
            pass.step = recordPass(request);
        } else if (obstacle == null) {
            pass.phase = request.releasesFiles() ? Phase.RELEASING_FILES : Phase.ERASING;
            if (request.releasesFiles()) {
                // No replica has a removed row any more, so later scans cannot receive one.
                pass.countEarlierScans = resultFiles.trackScans(request.scope().tableId());
                pass.step = Futures.allOf(segments.getDisks().stream()
                        .map(PurgeService::markFiles)
                        .toList());
            }
        }
        return obstacle;
    }

    /// A late prepare could fill such a gap with removed rows. Later gaps do not count, because loads continue.
    private @Nullable String findEarlierGap(Pass pass, ReadPurgeScope.Scope scope) {
        if (pass.requiredVersions == null) {
            pass.requiredVersions = Maps.toMap(
                    Collections2.filter(
                            replicas.getReplicasWithGaps(),
                            replica -> replica.getTableId().equals(scope.tableId())),
                    Replica::getPublishedVersion);
        }
        return pass.requiredVersions.entrySet().stream()
                .filter(entry ->
                        !entry.getKey().isRemoved() && entry.getKey().getContiguousVersion() < entry.getValue())
                .findFirst()
                .map(entry -> "repairing tabletId=" + entry.getKey().getTabletId())
                .orElse(null);
    }

    /// Nothing records whose rows the unused bytes of a file held, so this covers all tables.
    private static CompletableFuture<?> markFiles(StorageDisk disk) {
        for (DataFile file : disk.getFileTable().getFiles()) {
            if (file.getLiveBytes() == 0 || file.getLiveBytes() != file.getSizeBytes()) {
                file.markPurged();
            }
        }
        return disk.getLog().purgeRecycledFiles();
    }

    private @Nullable String releaseFiles(Pass pass) {
        segments.getDisks().forEach(disk -> disk.getLog().releasePurgedFiles());
        long fileCount = segments.getDisks().stream()
                .flatMap(disk -> disk.getFileTable().getFiles().stream())
                .filter(file -> file.isPurged() && !file.isMissing())
                .count();
        if (fileCount > 0) {
            return "fileCount=%d old files are still in use".formatted(fileCount);
        }
        long scanCount = pass.countEarlierScans.getAsLong();
        if (scanCount > 0) {
            return "scanCount=%d scans of queries may hold rows in temporary files".formatted(scanCount);
        }
        // A finished pass is retained, and must not keep the scans reachable.
        pass.countEarlierScans = () -> 0;
        pass.phase = Phase.ERASING;
        pass.step = Futures.allOf(segments.getDisks().stream()
                .map(disk -> disk.submitTask(WorkClass.BACKGROUND, () -> {
                    disk.getDirectory().syncDirectory();
                    return disk;
                }))
                .toList());
        return null;
    }

    private @Nullable String startErasure(Pass pass, PollPurgePass request) {
        ReadPurgeScope.Scope scope = request.scope();
        if (!runningErasure.isDone()) {
            return "another purge is running";
        }
        pass.phase = Phase.FINISHED;
        replicas.getPurgeFence().advanceGeneration(scope.tableId(), scope.closedTransactions());
        for (Replica replica : List.copyOf(replicas.getReplicas())) {
            if (replica.getTableId().equals(scope.tableId())) {
                pass.step = pass.step
                        .thenCompose(_ -> {
                            // A masked rowset can return unchecked, so the pass must be repeated.
                            pass.hasErasedRows |= hasUnservedRowsets(replica);
                            return eraser.eraseRows(
                                    replica,
                                    scope,
                                    () -> finishedPasses.removePasses(scope.tableId()),
                                    pass::checkActive);
                        })
                        .thenAccept(hasErased -> pass.hasErasedRows |= hasErased);
            }
        }
        runningErasure = pass.step;
        pass.step = pass.step.thenCompose(_ -> recordPass(request));
        return null;
    }

    private CompletableFuture<Void> recordPass(PollPurgePass request) {
        finishedPasses.addPass(request.scope().tableId(), request.passId());
        return checkpointer.recordAppliedIndex();
    }

    /// Describes rows of the table that may be on a disk without being in a readable rowset.
    private @Nullable String findUncheckableData(ReadPurgeScope.Scope scope) {
        if (scope.epoch() != epoch || appliedIndex.getAsLong() < scope.logIndex()) {
            return "catching up with the coordinators";
        }
        if (segments.listOnlineDisks().size() < segments.getDisks().size()) {
            return "a disk has failed";
        }
        for (PendingPart part : pending.getParts()) {
            Replica replica = replicas.findReplica(part.getId().tabletId());
            if ((replica == null || replica.getTableId().equals(scope.tableId()))
                    && scope.closedTransactions().contains(part.getId().transactionId())) {
                return "resolving the pending part of transactionId="
                        + part.getId().transactionId();
            }
        }
        return replicas.getReplicas().stream()
                .filter(replica -> replica.getTableId().equals(scope.tableId()) && hasUnservedRowsets(replica))
                .findFirst()
                .map(replica -> "repairing tabletId=" + replica.getTabletId())
                .orElse(null);
    }

    private static boolean hasUnservedRowsets(Replica replica) {
        return replica.getRetainedRowsets().size() > replica.getRowsets().size();
    }
}
