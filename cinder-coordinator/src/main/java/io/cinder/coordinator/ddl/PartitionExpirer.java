package io.cinder.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.label.LabelBackups;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.transaction.TwoPhaseConflicts;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.Values;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.ddl.StagingTable;
import io.cinder.protocol.metadata.PartitionLiveNumber;
import io.cinder.protocol.metadata.PartitionTtl;
import io.cinder.protocol.metadata.TableDefinition;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Drops the partitions that are older than their table's [PartitionTtl] or [PartitionLiveNumber] allows, and abandoned
/// [StagingTable]s.
/// Confined to the event loop.
///
/// Age counts from the [ExpiryClock] or from the end of the newest partition with a commit, whichever is earlier. So
/// neither a wrong clock nor a row with a future date can drop current data by itself.
public final class PartitionExpirer implements LeaderTask {
    /// The shortest period is an hour, so a few seconds of delay do not matter.
    private static final long CHECK_INTERVAL_MILLIS = 5_000;

    /// Keeps one pass's commands within a few milliseconds.
    private static final int MAX_DROPS_PER_PASS = 100;

    private final ExpiryClock clock;
    private final CatalogState catalog;
    private final LabelBackups restoredTables;
    private final ExpiryWaits waits;
    private final Predicate<TableId> hasFileLoad;
    private final TwoPhaseConflicts conflicts;
    private long nextCheckMillis;

    /// @param hasFileLoad such a table is skipped, because a job with old rows would keep creating their
    ///     partition again
    public PartitionExpirer(
            ExpiryClock clock,
            CatalogState catalog,
            LabelBackups restoredTables,
            Predicate<TableId> hasFileLoad,
            OpenTransactions transactions,
            TwoPhaseConflicts conflicts) {
        this.clock = clock;
        this.restoredTables = restoredTables;
        waits = new ExpiryWaits(transactions);
        this.catalog = catalog;
        this.hasFileLoad = hasFileLoad;
        this.conflicts = conflicts;
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (logTimeMillis < nextCheckMillis) {
            return List.of();
        }
        nextCheckMillis = logTimeMillis + CHECK_INTERVAL_MILLIS;
        return Stream.concat(planPartitionDrops(logTimeMillis), planStagingTableDrops(logTimeMillis))
                .limit(MAX_DROPS_PER_PASS)
                .toList();
    }

    /// A table of a running restore is no [StagingTable], whatever its name.
    static Optional<Duration> findStagingTimeout(TableState table) {
        return table.isStaged()
                ? Optional.empty()
                : StagingTable.findTimeout(table.getDescriptor().getName());
    }

    private Stream<Command<?>> planStagingTableDrops(long logTimeMillis) {
        return streamWritableTables()
                .filter(table -> findStagingTimeout(table)
                        .flatMap(timeout -> table.findCreation()
                                .filter(creation -> logTimeMillis - creation.logTimeMillis() > timeout.toMillis()))
                        .isPresent())
                .map(table -> new CatalogCommands.DropStagingTable(table.getId()));
    }

    private Stream<Command<?>> planPartitionDrops(long logTimeMillis) {
        Optional<Instant> time = clock.findTime(logTimeMillis);
        if (time.isEmpty()) {
            return Stream.empty();
        }
        List<PartitionState> expired = streamWritableTables()
                .filter(table -> hasRetention(table.getDescriptor().definition())
                        && !table.isStaged()
                        && !hasFileLoad.test(table.getId()))
                .flatMap(table -> table.copyPartitions().stream()
                        .filter(PartitionExpirer::hasPeriod)
                        .takeWhile(
                                createExpiryTest(table, getTableTime(table, time.get()), PartitionState::hasCommits)))
                .toList();
        return waits.selectDroppable(expired, logTimeMillis).stream()
                .filter(partition ->
                        conflicts.findPreparedConflict(List.of(partition)).isEmpty())
                .map(partition ->
                        new CatalogCommands.ExpirePartition(partition.getTable().getId(), partition.getKey()));
    }

    /// A standby loses the tables and partitions that its source does.
    private Stream<TableState> streamWritableTables() {
        return catalog.streamTables()
                .filter(table -> !catalog.isReadOnly(table.getDescriptor().databaseId()));
    }

    private static boolean hasRetention(TableDefinition table) {
        return PartitionTtl.findIn(table).isPresent()
                || PartitionLiveNumber.findIn(table).isPresent();
    }

    /// A restored table keeps the age of its snapshot, and so all its rows, until its first load.
    private Instant getTableTime(TableState table, Instant time) {
        return restoredTables.findFrozenTime(table).filter(time::isAfter).orElse(time);
    }

    /// Returns a test for the partitions that are older than the table's retention at `time`.
    ///
    /// @param canBeNewest selects the partitions from whose end the age may count
    static Predicate<PartitionState> createExpiryTest(
            TableState table, Instant time, Predicate<PartitionState> canBeNewest) {
        TableDefinition definition = table.getDescriptor().definition();
        LocalDateTime now = LocalDateTime.ofInstant(time, definition.getTimeZone());
        Optional<Integer> liveNumber = PartitionLiveNumber.findIn(definition);
        if (liveNumber.isPresent()) {
            return createCountTest(table, now, liveNumber.get());
        }
        Optional<PartitionTtl> ttl = PartitionTtl.findIn(definition);
        Optional<PartitionState> newest = table.copyPartitions().reversed().stream()
                .filter(canBeNewest)
                .findFirst()
                .filter(PartitionExpirer::hasPeriod);
        if (ttl.isEmpty() || newest.isEmpty()) {
            return _ -> false;
        }
        PartitionUnit unit = requireNonNull(definition.schema().partitioning()).unit();
        Function<PartitionState, LocalDateTime> getEnd =
                partition -> unit.getPeriodEnd(Values.decodeDateTime(partition.getKey()));
        LocalDateTime cutoff = Comparators.min(now, getEnd.apply(newest.get()))
                .minus(ttl.get().amount(), ttl.get().unit());
        return partition -> hasPeriod(partition) && !getEnd.apply(partition).isAfter(cutoff);
    }

    /// Neither a partition of the future nor one without a commit counts, so these cannot displace current data.
    private static Predicate<PartitionState> createCountTest(TableState table, LocalDateTime now, int liveNumber) {
        long oldestLiveKey = table.copyPartitions().reversed().stream()
                .filter(partition -> hasPeriod(partition) && partition.hasCommits())
                .mapToLong(PartitionState::getKey)
                .filter(key -> key <= Values.encodeDateTime(now))
                .skip(liveNumber - 1L)
                .findFirst()
                .orElse(Long.MIN_VALUE);
        return partition -> hasPeriod(partition) && partition.getKey() < oldestLiveKey;
    }

    private static boolean hasPeriod(PartitionState partition) {
        return partition.getKey() != Partitioning.DEFAULT_PARTITION_KEY;
    }
}
