package io.cinder.coordinator.standby;

import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.PeekingIterator;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.SizeLimit;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.standby.ReadChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/// Decides how a standby gets each table, and lists the partitions that one round copies. It is used for one read.
///
/// Visible tables commit together, and hidden ones in steps, so each kind has its own page of tablets.
final class ChangeCollector {
    /// The pages double with each pass, so that a copy ends even if each pass takes as long as a page does to change.
    private static final int MAX_DOUBLING_COUNT = 10;

    /// A round has all its removals in one response and one log entry, which every coordinator holds in memory.
    private static final SizeLimit REMOVAL_BYTES = new SizeLimit(
            "The size in bytes of the reverts and deletes that the standby lacks",
            8 << 20,
            "run ADMIN PURGE TABLE in the source for the tables that have them");

    private final StandbyContext context;
    private final SourceDatabases sources;
    private final long sinceIndex;
    private final ListMultimap<TableId, ReadChanges.KnownTable> knownTables;
    private final List<ReadChanges.TableChange> visibleChanges = new ArrayList<>();
    private final List<ReadChanges.TableChange> hiddenChanges = new ArrayList<>();
    private final Map<TableId, ReadChanges.CopyProgress> progressByTable = new TreeMap<>();
    private long visibleTabletBudget;
    private long hiddenTabletBudget;
    private boolean isPartial;
    private long removalBytes;

    ChangeCollector(StandbyContext context, SourceDatabases sources, ReadChanges request) {
        this.context = context;
        this.sources = sources;
        sinceIndex = request.since() == null ? 0 : request.since().getLogIndex();
        knownTables = Multimaps.index(request.knownTables(), ReadChanges.KnownTable::id);
        // More than a page, because the alternative is a whole copy.
        visibleTabletBudget = 10L * request.pageTabletCount();
        int passCount = request.knownTables().stream()
                .filter(table -> table.copyPosition() != null)
                .mapToInt(table -> table.progress().passCount())
                .max()
                .orElse(0);
        hiddenTabletBudget = (long) request.pageTabletCount() << Math.clamp(passCount - 1, 0, MAX_DOUBLING_COUNT);
    }

    /// Returns whether the standby keeps its visible table.
    boolean addTable(TableState table) {
        List<ReadChanges.KnownTable> known = knownTables.get(table.getId());
        if (canFollow(table, known) && (!hasChanged(table) || tryAddVisibleChange(table))) {
            return true;
        }
        if (hiddenTabletBudget <= 0) {
            isPartial = true;
        } else {
            addHiddenChange(
                    table,
                    known.stream().filter(copy -> canResumeCopy(table, copy)).findAny());
        }
        return false;
    }

    List<ReadChanges.TableChange> listChanges() {
        return isPartial
                ? hiddenChanges.stream()
                        .map(change -> change.selectPartitions(change.partitions()))
                        .toList()
                : Stream.concat(visibleChanges.stream(), hiddenChanges.stream()).toList();
    }

    Map<TableId, ReadChanges.CopyProgress> getProgressByTable() {
        return isPartial ? progressByTable : Map.of();
    }

    private boolean tryAddVisibleChange(TableState table) {
        List<ReadChanges.PartitionChange> partitions = new ArrayList<>();
        long budget = visibleTabletBudget;
        for (Iterator<PartitionState> changed = table.streamPartitionsChangedAfter(sinceIndex)
                        .filter(partition -> hasNewRows(partition, sinceIndex))
                        .iterator();
                changed.hasNext(); ) {
            partitions.add(describePartition(changed.next(), sinceIndex));
            budget -= partitions.getLast().indexes().length;
            if (budget < 0) {
                return false;
            }
        }
        visibleTabletBudget = budget;
        visibleChanges.add(describeTable(table, ReadChanges.CopyMode.INCREMENTAL, partitions, sinceIndex));
        return true;
    }

    private void addHiddenChange(TableState table, Optional<ReadChanges.KnownTable> resumed) {
        ReadChanges.CopyProgress progress =
                resumed.map(ReadChanges.KnownTable::progress).orElse(ReadChanges.CopyProgress.NONE);
        PeekingIterator<PartitionState> remaining = Iterators.peekingIterator(table.copyPartitions().stream()
                .filter(partition ->
                        partition.getKey() >= progress.nextKey() && hasNewRows(partition, progress.completeIndex()))
                .iterator());
        List<ReadChanges.PartitionChange> partitions = new ArrayList<>();
        while (remaining.hasNext() && hiddenTabletBudget > 0) {
            partitions.add(describePartition(remaining.next(), progress.completeIndex()));
            hiddenTabletBudget -= partitions.getLast().indexes().length;
        }
        isPartial |= remaining.hasNext() || progress.passIndex() > 0;
        long passIndex = progress.passIndex() > 0
                ? progress.passIndex()
                : context.store().getLogIndex();
        progressByTable.put(
                table.getId(),
                remaining.hasNext()
                        ? new ReadChanges.CopyProgress(
                                progress.completeIndex(),
                                passIndex,
                                remaining.peek().getKey(),
                                progress.passCount())
                        : new ReadChanges.CopyProgress(
                                passIndex,
                                0,
                                Long.MIN_VALUE,
                                progress.passCount() + (progress.passIndex() > 0 || hiddenTabletBudget <= 0 ? 1 : 0)));
        hiddenChanges.add(describeTable(
                table,
                resumed.isPresent() ? ReadChanges.CopyMode.RESUMED_COPY : ReadChanges.CopyMode.NEW_COPY,
                partitions,
                0));
    }

    /// A partition without commits may be new.
    private static boolean hasNewRows(PartitionState partition, long logIndex) {
        return partition.getLastCommitIndex() > logIndex || !partition.hasCommits();
    }

    /// A released removal can no longer be sent.
    private boolean canFollow(TableState table, List<ReadChanges.KnownTable> known) {
        return known.stream().anyMatch(copy -> copy.copyPosition() == null && hasValidWinners(table, copy, sinceIndex))
                && !hasRecoveryAfter(table, sinceIndex)
                && context.removals().getLastReleasedRemovalIndex(table.getId()) <= sinceIndex;
    }

    /// A hidden table gets its removals last, so it needs all that apply to the rows that it has.
    private boolean canResumeCopy(TableState table, ReadChanges.KnownTable copy) {
        CommittedPosition position = copy.copyPosition();
        return position != null
                && sources.hasPosition(position)
                && context.removals().getLastReleaseIndex(table.getId()) <= position.logIndex()
                && !hasRecoveryAfter(table, position.logIndex())
                && hasValidWinners(table, copy, position.logIndex());
    }

    /// A recovered partition has rows of earlier commits, and is exempt from some deletes.
    private boolean hasRecoveryAfter(TableState table, long logIndex) {
        return table.getHistoryStartIndex() > logIndex
                && context.catalog().getDeletedLoads().getLastRecoveryIndex(table.getId()) > logIndex;
    }

    /// A standby gets only the rows that win their keys in some round, so it lacks those that a revert brings back. A
    /// split moves rows to other tablets.
    private boolean hasValidWinners(TableState table, ReadChanges.KnownTable copy, long logIndex) {
        TableSchema schema = table.getDescriptor().getSchema();
        return !schema.isKeyTable()
                || (copy.bucketCount() == schema.bucketCount()
                        && context.removals().getLastRemovalIndex(table.getId(), Long.MAX_VALUE) <= logIndex);
    }

    private boolean hasChanged(TableState table) {
        return Longs.max(
                                table.getLayoutVersion(),
                                table.getPurgeIndex(),
                                context.removals().getLastRemovalIndex(table.getId(), Long.MAX_VALUE))
                        > sinceIndex
                || table.streamPartitionsChangedAfter(sinceIndex).findAny().isPresent();
    }

    /// @param afterIndex 0 for a hidden table
    private ReadChanges.TableChange describeTable(
            TableState table,
            ReadChanges.CopyMode mode,
            List<ReadChanges.PartitionChange> partitions,
            long afterIndex) {
        boolean isIncremental = mode == ReadChanges.CopyMode.INCREMENTAL;
        return new ReadChanges.TableChange(
                table.getId(),
                table.getDescriptor().definition(),
                mode,
                partitions,
                isIncremental && table.getLastDropIndex() <= afterIndex
                        ? null
                        : table.copyPartitions().stream()
                                .map(PartitionState::getKey)
                                .toList(),
                table.getDescriptor().getSchema().isKeyTable()
                        ? List.of()
                        : context.removals().listRemovalsAfter(table.getId(), afterIndex).stream()
                                .map(removal -> describeRemoval(table, removal))
                                .toList(),
                isIncremental && table.getPurgeIndex() > afterIndex);
    }

    private static ReadChanges.PartitionChange describePartition(PartitionState partition, long sinceIndex) {
        // The new tablets of a running split repeat the rows of the others.
        int tabletCount =
                partition.getTablets().size() - partition.getSplitTargets().size();
        int[] indexes = Arrays.stream(partition.listVersionChangesAfter(sinceIndex))
                .filter(index -> index < tabletCount)
                .toArray();
        long[] versions = new long[indexes.length];
        Arrays.setAll(versions, index -> partition.getTabletVersion(indexes[index]));
        return new ReadChanges.PartitionChange(
                partition.getId(),
                partition.getTablets().getFirst().getId(),
                partition.getKey(),
                new Stripes(tabletCount, partition.getBucketCount()),
                indexes,
                versions);
    }

    private ReadChanges.Removal describeRemoval(TableState table, RowRemoval removal) {
        RowPredicate predicate = removal.predicate();
        removalBytes += (long) Long.BYTES * removal.transactions().bounds().length
                + (predicate == null
                        ? 0
                        : predicate.expression().length
                                + predicate.columns().stream()
                                        .mapToLong(TableDefinition::computeColumnBytes)
                                        .sum());
        REMOVAL_BYTES.checkValue(removalBytes);
        return new ReadChanges.Removal(
                new RowRemoval(removal.transactions(), removal.predicate()),
                removal.excludedTablets().isEmpty()
                        ? List.of()
                        : table.copyPartitions().stream()
                                .filter(partition -> !removal.appliesToTablet(
                                        partition.getTablets().getFirst().getId()))
                                .map(PartitionState::getKey)
                                .toList());
    }
}
