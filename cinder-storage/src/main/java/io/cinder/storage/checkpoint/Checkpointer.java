package io.cinder.storage.checkpoint;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.SegmentStore;
import io.cinder.storage.store.StorageDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/// Makes the node's state durable at intervals. It belongs to the event loop.
///
/// No push waits for a checkpoint. Until one covers a change, the files of the previous state remain, and the
/// coordinator keeps the binding records from which the change can be repeated.
///
/// A *round* captures the state of the node. The disks write at their own pace, and a round is durable once each
/// online disk has completed it or a later one.

public final class Checkpointer {
    private record Round(long number, List<StorageDisk> onlineDisks, DurableState state) {
        static final Round NONE = new Round(0, List.of(), new DurableState(0, Map.of()));
    }

    private final SegmentStore segments;
    private final ReplicaStore replicas;
    private final FinishedPasses finishedPasses;
    private final Duration interval;
    private final LongSupplier appliedIndex;
    private final List<DiskCheckpointer> diskCheckpointers;
    private final Map<StorageDisk, Round> completedRounds = new HashMap<>();
    private final Map<StorageDisk, Long> checkpointedRepairStamps = new HashMap<>();
    private Round durableRound = Round.NONE;

    /// @param appliedIndex supplies the log index through which publish events are applied
    public Checkpointer(
            SegmentStore segments,
            ReplicaStore replicas,
            PendingStore pending,
            NodeIncarnation incarnation,
            int epoch,
            Duration interval,
            LongSupplier appliedIndex) {
        this.segments = segments;
        this.replicas = replicas;
        this.finishedPasses = new FinishedPasses(incarnation);
        this.interval = interval;
        this.appliedIndex = appliedIndex;
        diskCheckpointers = segments.getDisks().stream()
                .map(disk -> new DiskCheckpointer(disk, segments, replicas, pending, finishedPasses, epoch))
                .toList();
    }

    public FinishedPasses getFinishedPasses() {
        return finishedPasses;
    }

    public DurableState getDurableState() {
        return durableRound.state();
    }

    /// Returns whether the last checkpoint of `disk` failed.
    public boolean isFailing(StorageDisk disk) {
        return getDiskCheckpointer(disk).isFailing();
    }

    /// Skips the interval after a repair, because a move or a rolling restart waits until its result is durable.
    ///
    /// @param repairedBytes the total so far
    /// @param afterRepair runs after a checkpoint that follows a repair
    public void writeCheckpointIfDue(long repairedBytes, Runnable afterRepair) {
        // The move of an empty tablet copies nothing, but waits for a checkpoint too.
        long repairStamp = repairedBytes + replicas.getEmptyAssignmentCount();
        boolean coversRepair = false;
        List<StorageDisk> dueDisks = new ArrayList<>();
        for (StorageDisk disk : segments.listOnlineDisks()) {
            boolean hasRepaired = repairStamp != checkpointedRepairStamps.getOrDefault(disk, 0L);
            if (getDiskCheckpointer(disk).isDue(hasRepaired ? Duration.ZERO : interval)) {
                checkpointedRepairStamps.put(disk, repairStamp);
                dueDisks.add(disk);
                coversRepair |= hasRepaired;
            }
        }
        if (!dueDisks.isEmpty()) {
            var _ = writeRound(startRound(), dueDisks).thenRun(coversRepair ? afterRepair : () -> {});
        }
    }

    /// Writes a checkpoint of each online disk. A failure is reported, and completes the result normally.
    public CompletableFuture<Void> writeCheckpoint() {
        return writeRound(startRound(), segments.listOnlineDisks());
    }

    /// Completes when checkpoints cover the current state of `disks`, and fails if one cannot be written.
    public CompletableFuture<Void> makeStateDurable(Collection<StorageDisk> disks) {
        Round round = startRound();
        return writeRound(round, disks).thenRun(() -> {
            for (StorageDisk disk : disks) {
                if (getCompletedRound(disk).number() < round.number()) {
                    throw new CinderException(
                            ErrorCode.DISK_FAILURE,
                            "Cannot write a checkpoint: " + disk.getMonitor().describeSpace());
                }
            }
        });
    }

    /// Like [#makeStateDurable], for all disks, and also if only the applied index has changed.
    public CompletableFuture<Void> recordAppliedIndex() {
        diskCheckpointers.forEach(DiskCheckpointer::forceNextWrite);
        return makeStateDurable(segments.getDisks());
    }

    /// Writes the checkpoint of `disk` again at the next interval, if one of its copies has been deleted.
    public CompletableFuture<Void> restoreDeletedCheckpoint(StorageDisk disk) {
        DiskCheckpointer checkpointer = getDiskCheckpointer(disk);
        return disk.submitTask(WorkClass.LOG_IO, checkpointer.getFile()::hasMissingCopy)
                .thenAccept(isMissing -> {
                    if (isMissing) {
                        checkpointer.forceNextWrite();
                    }
                });
    }

    DiskCheckpointer getDiskCheckpointer(StorageDisk disk) {
        return diskCheckpointers.get(disk.getIndex());
    }

    private Round startRound() {
        Map<TabletId, Long> gaps = new LinkedHashMap<>();
        for (Replica replica : replicas.getReplicasWithGaps()) {
            gaps.put(replica.getTabletId(), replica.getContiguousVersion());
        }
        return new Round(
                segments.getBarrier().startRound(),
                segments.listOnlineDisks(),
                new DurableState(appliedIndex.getAsLong(), gaps));
    }

    private CompletableFuture<Void> writeRound(Round round, Collection<StorageDisk> disks) {
        return Futures.allOf(disks.stream()
                .map(disk -> getDiskCheckpointer(disk)
                        .writeCheckpoint(appliedIndex, round.number(), () -> completeRound(disk, round)))
                .toList());
    }

    private void completeRound(StorageDisk disk, Round round) {
        completedRounds.put(disk, round);
        List<StorageDisk> onlineDisks = segments.listOnlineDisks();
        Round oldest = Collections.min(
                Lists.transform(onlineDisks, this::getCompletedRound), Comparator.comparingLong(Round::number));
        // A round from before the failure of a disk counts versions that this disk may never have recorded.
        if (oldest.number() > durableRound.number() && onlineDisks.containsAll(oldest.onlineDisks())) {
            durableRound = oldest;
            segments.getBarrier().completeRound(oldest.number());
        }
    }

    private Round getCompletedRound(StorageDisk disk) {
        return completedRounds.getOrDefault(disk, Round.NONE);
    }
}
