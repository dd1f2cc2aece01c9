package io.cinder.coordinator.correction;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredCounter;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.codec.TypeId;
import io.cinder.core.id.PartitionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.rpc.Empty;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The recent changes to tables, from which any of their snapshots can be derived. On disk only, and confined to the
/// event loop.
///
/// Each log entry with commits writes one change; before [Feature#PUSH_BATCHES], each commit did.
/// [PartitionHistory] indexes the changes by partition. Replicas keep nothing for this, because each of their rows has
/// its version.
public final class VersionHistory {

    /// Takes the event loop a few milliseconds.
    private static final int MAX_EXPIRED_RECORDS_PER_PASS = 1_000;

    /// Decoding this many costs as much as deleting a record.
    private static final int TABLET_IDS_PER_RECORD = 200;

    /// @param sequenceNumber consecutive, from 1
    /// @param partitionIds the partitions with a record under this sequence number
    /// @param tabletIds one element for each new version; empty before [Feature#PUSH_BATCHES]
    record Change(long sequenceNumber, EntryStamp stamp, List<PartitionId> partitionIds, long[] tabletIds) {}

    /// Two consecutive changes between which the wall time has advanced less than log time.
    record ClockStep(long sequenceNumber, EntryStamp before, EntryStamp after) {}

    @TypeId(266)
    record ExpireVersions(long throughSequenceNumber) implements Command<Empty> {}

    private final StateStore store;
    private final StoredMap<Change> changes;
    private final PartitionHistory partitions;
    private final StoredMap<ClockStep> clockSteps;
    private final StoredMap<NodeClocks> storedNodeClocks;
    private final NavigableMap<Long, NodeClocks> nodeClocksByStartIndex = new TreeMap<>();
    private final StoredCounter lastSequenceNumber;
    private final StoredMap<Change> storedLastExpiredChange;

    /// The snapshot after it is the oldest that can be read.
    private @Nullable Change lastExpiredChange;

    private @Nullable EntryStamp lastStamp;

    /// The tablets that the running entry has changed so far, if it has a change.
    private ImmutableLongArray.@Nullable Builder entryTabletIds;

    public VersionHistory(StateStore store, HandlerRegistry handlers, CatalogState catalog, TabletDirectory tablets) {
        this.store = store;
        changes = store.openMap(RecordType.VERSION_CHANGE, Change.class);
        partitions = new PartitionHistory(store, tablets);
        clockSteps = store.openMap(RecordType.CLOCK_STEP, ClockStep.class);
        storedNodeClocks = store.openMap(RecordType.NODE_CLOCKS, NodeClocks.class);
        storedNodeClocks.forEachValue(clocks -> nodeClocksByStartIndex.put(clocks.leaderStartIndex(), clocks));
        lastSequenceNumber = store.openCounter("versionChange");
        storedLastExpiredChange = store.openMap(RecordType.LAST_EXPIRED_CHANGE, Change.class);
        lastExpiredChange = storedLastExpiredChange.findValue(0).orElse(null);
        lastStamp = findLastChange(_ -> true).map(Change::stamp).orElse(null);
        changes.scanValues(
                Math.max(getExpiredSequenceNumber(), partitions.getIndexedNumber(lastSequenceNumber.getValue())) + 1,
                lastSequenceNumber.getValue() + 1,
                change -> {
                    partitions.addChange(change.sequenceNumber(), change.tabletIds());
                    return true;
                });
        handlers.addInternalCommand(ExpireVersions.class, this::expireChanges);
        handlers.addInternalCommand(NodeClocks.class, this::storeNodeClocks);
        catalog.addChangeListener(() -> addChange(List.of()));
        tablets.addDropListener(_ -> addChange(List.of()));
    }

    /// Records that the running command changes a table, and has given each of `tablets` one new version.
    public void addChange(List<TabletState> tablets) {
        if (store.getFeatureLevel() < FeatureLevel.LEVEL_2) {
            return;
        }
        if (!Feature.PUSH_BATCHES.isEnabled(store.getFeatureLevel())) {
            long sequenceNumber = lastSequenceNumber.incrementAndGet();
            writeChange(sequenceNumber, partitions.indexCommit(sequenceNumber, tablets), new long[0]);
            return;
        }
        if (entryTabletIds == null) {
            entryTabletIds = ImmutableLongArray.builder();
            store.runAtEntryEnd(this::writeEntryChange);
        }
        for (TabletState tablet : tablets) {
            entryTabletIds.add(tablet.getId().value());
        }
    }

    private void writeEntryChange() {
        long[] tabletIds = Objects.requireNonNull(entryTabletIds).build().toArray();
        entryTabletIds = null;
        long sequenceNumber = lastSequenceNumber.incrementAndGet();
        partitions.addChange(sequenceNumber, tabletIds);
        writeChange(sequenceNumber, partitions.indexChangesIfDue(sequenceNumber), tabletIds);
    }

    private void writeChange(long sequenceNumber, List<PartitionId> partitionIds, long[] tabletIds) {
        EntryStamp entry = store.getStamp();
        if (store.getFeatureLevel() >= FeatureLevel.LEVEL_3
                && lastStamp != null
                && StampTimes.isAheadOf(lastStamp, entry)) {
            clockSteps.putValue(sequenceNumber, new ClockStep(sequenceNumber, lastStamp, entry));
        }
        // At level 2, one clock that was ahead replaces the times of all later changes.
        long epochMillis = lastStamp == null || store.getFeatureLevel() >= FeatureLevel.LEVEL_3
                ? entry.epochMillis()
                : Math.max(lastStamp.epochMillis(), entry.epochMillis());
        lastStamp = new EntryStamp(entry.logIndex(), epochMillis, entry.logTimeMillis(), entry.leaderStartIndex());
        changes.putValue(sequenceNumber, new Change(sequenceNumber, lastStamp, partitionIds, tabletIds));
    }

    /// Returns a command that deletes some of the changes up to `maxLogTimeMillis`.
    public LeaderTask.Page planExpiry(long maxLogTimeMillis) {
        long throughNumber = getExpiredSequenceNumber();
        int recordCount = 0;
        while (recordCount < MAX_EXPIRED_RECORDS_PER_PASS && throughNumber < lastSequenceNumber.getValue()) {
            Change next = getChange(throughNumber + 1);
            if (next.stamp().logTimeMillis() > maxLogTimeMillis) {
                break;
            }
            throughNumber++;
            recordCount += 1 + next.partitionIds().size() + next.tabletIds().length / TABLET_IDS_PER_RECORD;
        }
        return new LeaderTask.Page(
                recordCount == 0 ? List.of() : List.of(new ExpireVersions(throughNumber)),
                recordCount >= MAX_EXPIRED_RECORDS_PER_PASS);
    }

    public Optional<EntryStamp> findOldestStamp() {
        return lastSequenceNumber.getValue() == 0
                ? Optional.empty()
                : Optional.of(getOldestChange().stamp());
    }

    /// Requires a table at feature level 2, whose creation or upgrade is a change.
    Change getOldestChange() {
        return lastExpiredChange == null ? getChange(1) : lastExpiredChange;
    }

    /// Bisects for the last change of a snapshot, which is absent if the snapshot precedes the history.
    Optional<Change> findLastChange(Predicate<EntryStamp> isInSnapshot) {
        Change last = lastExpiredChange;
        long low = getExpiredSequenceNumber() + 1;
        long high = lastSequenceNumber.getValue();
        while (low <= high) {
            Change middle = getChange(low + (high - low) / 2);
            if (isInSnapshot.test(middle.stamp())) {
                last = middle;
                low = middle.sequenceNumber() + 1;
            } else {
                high = middle.sequenceNumber() - 1;
            }
        }
        return Optional.ofNullable(last).filter(change -> isInSnapshot.test(change.stamp()));
    }

    List<ClockStep> listClockSteps() {
        var steps = new ArrayList<ClockStep>();
        clockSteps.forEachValue(steps::add);
        return steps;
    }

    Optional<NodeClocks> findNodeClocks(long leaderStartIndex) {
        return Optional.ofNullable(nodeClocksByStartIndex.get(leaderStartIndex));
    }

    Optional<Change> findNextChange(Change change) {
        return changes.findValue(change.sequenceNumber() + 1);
    }

    /// Returns the versions of `partition` after `change`.
    long[] readVersions(PartitionState partition, Change change) {
        long[] versions = partitions.readVersions(partition, change.sequenceNumber());
        if (partition.getTable().getDescriptor().getSchema().isKeyTable()) {
            // Until its split has ended, a tablet has the versions of the one that it was divided from.
            int bucketCount = partition.getBucketCountAt(change.stamp().logIndex());
            Arrays.setAll(versions, index -> versions[index % bucketCount]);
        }
        return versions;
    }

    private void storeNodeClocks(NodeClocks clocks) {
        nodeClocksByStartIndex.put(clocks.leaderStartIndex(), clocks);
        storedNodeClocks.putValue(clocks.leaderStartIndex(), clocks);
    }

    private void deleteNodeClocksBefore(long leaderStartIndex) {
        Set<Long> startIndexes =
                nodeClocksByStartIndex.headMap(leaderStartIndex).keySet();
        startIndexes.forEach(storedNodeClocks::deleteValue);
        startIndexes.clear();
    }

    private void expireChanges(ExpireVersions command) {
        listClockSteps().stream()
                .filter(step -> step.sequenceNumber() <= command.throughSequenceNumber())
                .forEach(step -> clockSteps.deleteValue(step.sequenceNumber()));
        for (long number = getExpiredSequenceNumber() + 1; number <= command.throughSequenceNumber(); number++) {
            lastExpiredChange = getChange(number);
            storedLastExpiredChange.putValueLazily(Longs.toByteArray(0), lastExpiredChange);
            partitions.deleteChange(number, lastExpiredChange.partitionIds());
            changes.deleteValue(number);
        }
        if (lastExpiredChange != null) {
            deleteNodeClocksBefore(lastExpiredChange.stamp().leaderStartIndex());
        }
    }

    private long getExpiredSequenceNumber() {
        return lastExpiredChange == null ? 0 : lastExpiredChange.sequenceNumber();
    }

    private Change getChange(long sequenceNumber) {
        return changes.findValue(sequenceNumber).orElseThrow();
    }
}
