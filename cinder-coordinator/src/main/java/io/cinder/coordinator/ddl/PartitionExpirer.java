package io.cinder.coordinator.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.transaction.TwoPhaseConflicts;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.Values;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.metadata.PartitionTtl;
import io.cinder.protocol.metadata.TableDefinition;
import java.time.LocalDateTime;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Drops the partitions that are older than their table's [PartitionTtl]. Confined to the event loop.
///
/// Age counts from the clock or from the end of the newest partition, whichever is earlier. So neither a clock
/// that jumps forward nor a row with a future date can drop current data by itself.
public final class PartitionExpirer implements LeaderTask {
    /// The shortest period is an hour, so a few seconds of delay do not matter.
    private static final long CHECK_INTERVAL_MILLIS = 5_000;

    /// Keeps one pass's commands within a few milliseconds.
    private static final int MAX_DROPS_PER_PASS = 100;

    private final Environment environment;
    private final CatalogState catalog;
    private final Predicate<TableId> hasFileLoad;
    private final TwoPhaseConflicts conflicts;
    private long nextCheckMillis;

    /// @param hasFileLoad such a table is skipped, because a job with old rows would keep creating their
    ///     partition again
    public PartitionExpirer(
            Environment environment,
            CatalogState catalog,
            Predicate<TableId> hasFileLoad,
            TwoPhaseConflicts conflicts) {
        this.environment = environment;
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
        return catalog.streamTables()
                .flatMap(table -> PartitionTtl.findIn(table.getDescriptor().definition())
                        .filter(_ -> !table.isStaged() && !hasFileLoad.test(table.getId()))
                        .stream()
                        .flatMap(ttl -> findExpiredPartitions(table, ttl)))
                .filter(partition ->
                        conflicts.findPreparedConflict(List.of(partition)).isEmpty())
                .limit(MAX_DROPS_PER_PASS)
                .<Command<?>>map(partition ->
                        new CatalogCommands.ExpirePartition(partition.getTable().getId(), partition.getKey()))
                .toList();
    }

    private Stream<PartitionState> findExpiredPartitions(TableState table, PartitionTtl ttl) {
        TableDefinition definition = table.getDescriptor().definition();
        PartitionUnit unit = requireNonNull(definition.schema().partitioning()).unit();
        Function<PartitionState, LocalDateTime> getEnd =
                partition -> unit.getPeriodEnd(Values.decodeDateTime(partition.getKey()));
        List<PartitionState> partitions = table.copyPartitions().stream()
                .filter(partition -> partition.getKey() != Partitioning.DEFAULT_PARTITION_KEY)
                .toList();
        if (partitions.isEmpty()) {
            return Stream.empty();
        }
        LocalDateTime now = LocalDateTime.ofInstant(environment.wallClock().instant(), definition.getTimeZone());
        LocalDateTime cutoff =
                Comparators.min(now, getEnd.apply(partitions.getLast())).minus(ttl.amount(), ttl.unit());
        return partitions.stream()
                .takeWhile(partition -> !getEnd.apply(partition).isAfter(cutoff));
    }
}
