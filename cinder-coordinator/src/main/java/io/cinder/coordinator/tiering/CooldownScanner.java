package io.cinder.coordinator.tiering;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.core.id.PartitionId;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.Values;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.tiering.StoragePolicy;
import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/// Marks the partitions of tables with a storage policy, and finds the tablets that need a remote file. Confined to the
/// event loop.
///
/// A row is due once it was loaded `cooldown_ttl` ago. If the period of its partition has ended that long ago, it waits
/// only for [#MAX_LATE_ROW_DELAY].
final class CooldownScanner {
    /// Lets a backfill finish and be rewritten by bucket, and collects late rows.
    private static final Duration MAX_LATE_ROW_DELAY = Duration.ofHours(1);

    /// A row moves at most this share of its delay late.
    private static final int MARKS_PER_DELAY = 4;

    private static final long SCAN_INTERVAL_MILLIS = 500;

    /// A tablet with a range from before the last purge, or with local versions through `dueVersion`.
    record Candidate(TabletState tablet, long dueVersion) {}

    /// While it is unchanged, a partition without candidates gets none.
    private record Stage(long markTimeMillis, long purgeIndex) {}

    private final TieringCommands state;
    private final InstantSource wallClock;
    private Map<PartitionId, Stage> previousIdleStages = new HashMap<>();
    private Map<PartitionId, Stage> idleStages = new HashMap<>();
    private Iterator<PartitionState> unscanned = Collections.emptyIterator();
    private long nextScanMillis;

    CooldownScanner(TieringCommands state, InstantSource wallClock) {
        this.state = state;
        this.wallClock = wallClock;
    }

    static Optional<RemoteRange> findUnpurgedRange(TabletState tablet) {
        long purgeIndex = tablet.getPartition().getTable().getPurgeIndex();
        return tablet.getRemoteRanges().stream()
                .filter(range -> range.purgeIndex() < purgeIndex)
                .findFirst();
    }

    /// Continues the scan of all partitions by a bounded step, and returns the commands that add marks.
    List<Command<?>> scanPartitions(long logTimeMillis, Consumer<Candidate> addCandidate) {
        if (!unscanned.hasNext() && logTimeMillis >= nextScanMillis) {
            nextScanMillis = logTimeMillis + SCAN_INTERVAL_MILLIS;
            previousIdleStages = idleStages;
            idleStages = new HashMap<>();
            unscanned = iteratePartitions();
        }
        List<Command<?>> commands = new ArrayList<>();
        for (int count = 0; count < TabletDirectory.MAX_TABLETS_PER_TASK && unscanned.hasNext(); count++) {
            PartitionState partition = unscanned.next();
            Optional<CooldownMarks.Mark> dueMark = state.policies
                    .findPolicy(partition.getTable())
                    .filter(_ -> !partition.isDropped())
                    .flatMap(policy ->
                            updateMarks(partition, computeDelayMillis(partition, policy), logTimeMillis, commands));
            var stage = new Stage(
                    dueMark.map(CooldownMarks.Mark::logTimeMillis).orElse(-1L),
                    partition.getTable().getPurgeIndex());
            if (stage.equals(previousIdleStages.get(partition.getId()))) {
                idleStages.put(partition.getId(), stage);
            } else if (partition.isRetained() && (dueMark.isPresent() || partition.hasRemoteRanges())) {
                List<Candidate> candidates = listCandidates(partition, dueMark);
                candidates.forEach(addCandidate);
                count += partition.listAllTablets().size();
                if (candidates.isEmpty()) {
                    idleStages.put(partition.getId(), stage);
                }
            }
        }
        return commands;
    }

    /// A partition can enter the recycle bin while a purge waits for its files.
    private Iterator<PartitionState> iteratePartitions() {
        List<TableState> tables = state.catalog
                .streamTables()
                .filter(table -> state.policies.findPolicy(table).isPresent() || isPurging(table))
                .toList();
        List<PartitionState> dropped =
                state.catalog.listRetainedTables().stream().anyMatch(this::isPurging)
                        ? List.copyOf(state.tablets.getDroppedPartitions().values())
                        : List.of();
        return Iterables.concat(Iterables.concat(Iterables.transform(tables, TableState::copyPartitions)), dropped)
                .iterator();
    }

    private boolean isPurging(TableState table) {
        return state.files.countFilesBeforePurge(table.getId(), table.getPurgeIndex()) > 0;
    }

    /// Returns the newest mark that is due, and adds to `commands` if the partition needs another.
    private Optional<CooldownMarks.Mark> updateMarks(
            PartitionState partition, long delayMillis, long logTimeMillis, List<Command<?>> commands) {
        List<CooldownMarks.Mark> marks = state.marks.getMarks(partition);
        Optional<CooldownMarks.Mark> dueMark = marks.reversed().stream()
                .filter(mark -> logTimeMillis - mark.logTimeMillis() >= delayMillis)
                .findFirst();
        if (marks.isEmpty()
                ? partition.getVersionSum() > 0
                : partition.getVersionSum() > marks.getLast().versionSum()
                        && logTimeMillis - marks.getLast().logTimeMillis() >= delayMillis / MARKS_PER_DELAY) {
            commands.add(new CooldownMarks.AddCooldownMark(
                    partition.getTablets().getFirst().getId(),
                    dueMark.map(CooldownMarks.Mark::logTimeMillis).orElse(Long.MIN_VALUE)));
        }
        return dueMark;
    }

    /// A wrong clock can only move rows early or late.
    private long computeDelayMillis(PartitionState partition, StoragePolicy policy) {
        TableDefinition definition = partition.getTable().getDescriptor().definition();
        Partitioning partitioning = definition.schema().partitioning();
        boolean isOld = partitioning != null
                && partition.getKey() != Partitioning.DEFAULT_PARTITION_KEY
                && !partitioning
                        .unit()
                        .getPeriodEnd(Values.decodeDateTime(partition.getKey()))
                        .isAfter(LocalDateTime.ofInstant(
                                wallClock.instant().minus(policy.cooldownTtl()), definition.getTimeZone()));
        return (isOld ? Comparators.min(policy.cooldownTtl(), MAX_LATE_ROW_DELAY) : policy.cooldownTtl()).toMillis();
    }

    private static List<Candidate> listCandidates(PartitionState partition, Optional<CooldownMarks.Mark> dueMark) {
        List<Candidate> candidates = new ArrayList<>();
        partition.streamWithBucketSets().forEach(part -> {
            ToLongFunction<TabletState> getDueVersion =
                    tablet -> dueMark.map(mark -> mark.getVersion(tablet)).orElse(0L);
            // All tablets of a set have the same versions.
            long setVersion = getDueVersion.applyAsLong(part.getTablets().getFirst());
            for (TabletState tablet : part.getTablets()) {
                long dueVersion = part.equals(partition) ? getDueVersion.applyAsLong(tablet) : setVersion;
                if (dueVersion > tablet.getLastMovedVersion()
                        || findUnpurgedRange(tablet).isPresent()) {
                    candidates.add(new Candidate(tablet, dueVersion));
                }
            }
        });
        return candidates;
    }
}
