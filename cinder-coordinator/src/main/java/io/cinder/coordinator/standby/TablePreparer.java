package io.cinder.coordinator.standby;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.ddl.CatalogLimits;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.routine.RoutineLoadBackup;
import io.cinder.protocol.standby.ReadChanges;
import io.cinder.protocol.standby.RoundCommands;
import io.cinder.protocol.standby.Standby;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/// Creates the tables, partitions and stripes that the rows of a round need. Confined to the event loop.
record TablePreparer(StandbyContext context, FollowedTables tables) {
    private static final RoutineLoadBackup NO_JOBS = new RoutineLoadBackup(List.of(), List.of());

    static TableDefinition adaptDefinition(Standby standby, TableDefinition source) {
        return standby.replicaCount() == 0
                ? source
                : new TableDefinition(source.name(), source.schema(), standby.replicaCount(), source.properties());
    }

    RoundCommands.PreparedTable prepareTable(Standby standby, RoundCommands.PrepareTable command) {
        ReadChanges.TableChange change = command.change();
        TableDefinition definition = adaptDefinition(standby, change.definition());
        Optional<FollowedTables.Table> existing = change.mode() == ReadChanges.CopyMode.NEW_COPY
                ? tables.findTable(standby.databaseId(), change.id(), /* isHidden= */ true)
                        .filter(hidden -> command.position().equals(hidden.copyPosition()))
                : Optional.of(tables.getTable(
                        standby.databaseId(), change.id(), change.mode() == ReadChanges.CopyMode.RESUMED_COPY));
        int addedTabletCount = change.partitions().stream()
                .mapToInt(partition -> partition.stripes().tabletCount()
                        - existing.flatMap(table -> tables.findTarget(table, partition))
                                .map(target -> Math.min(
                                        target.getTablets().size(),
                                        partition.stripes().tabletCount()))
                                .orElse(0))
                .sum();
        int stripeCount = Math.ceilDiv(addedTabletCount, definition.schema().bucketCount());
        context.allocator().checkCapacity(definition, stripeCount);
        if (existing.isEmpty()) {
            CatalogLimits.checkNewTable(context.catalog().getCatalog(), definition);
        } else {
            // A visible table gets its new definition only with the round's commit.
            TableDefinition current = context.catalog()
                    .getTable(existing.get().id())
                    .getDescriptor()
                    .definition();
            context.allocator().checkCapacity(current, stripeCount);
        }

        FollowedTables.Table table = existing.orElseGet(() -> createHiddenTable(standby, command, definition));
        TableState state = context.catalog().getTable(table.id());
        if (table.isHidden()) {
            replaceDefinition(state, definition);
        }
        Map<Long, PartitionId> stagedIds = new TreeMap<>(table.stagedIds());
        List<RoundCommands.PreparedPartition> prepared = new ArrayList<>();
        for (ReadChanges.PartitionChange partition : change.partitions()) {
            PartitionState target =
                    tables.findTarget(table, partition).orElseGet(() -> createPartition(state, partition));
            if (target.isStaged()) {
                stagedIds.put(target.getKey(), target.getId());
            }
            int missingCount = Math.max(
                    0, partition.stripes().tabletCount() - target.getTablets().size());
            context.allocator().addStripes(target, Math.ceilDiv(missingCount, target.getBucketCount()));
            prepared.add(describePartition(target, partition.indexes()));
        }
        if (table.isHidden() || !stagedIds.equals(table.stagedIds())) {
            tables.putTable(table.withCopy(table.isHidden() ? command.position() : null, stagedIds));
        }
        return new RoundCommands.PreparedTable(state.getDescriptor(), prepared);
    }

    /// Also tells the replicas, which merge segments by the schema.
    void replaceDefinition(TableState table, TableDefinition definition) {
        TableDefinition current = table.getDescriptor().definition();
        if (!current.equals(definition)) {
            context.catalog().replaceDefinition(table, definition);
        }
        if (!current.schema().equals(definition.schema())) {
            var event = new PublishEvent.TableAltered(table.getDescriptor());
            context.nodes().getNodes().forEach(node -> context.feed().addEvent(node.getId(), event));
        }
    }

    private FollowedTables.Table createHiddenTable(
            Standby standby, RoundCommands.PrepareTable command, TableDefinition definition) {
        TableId sourceId = command.change().id();
        tables.findTable(standby.databaseId(), sourceId, /* isHidden= */ true).ifPresent(tables::discardHiddenTable);
        TableId tableId = context.catalog()
                .addTable(CatalogState.STAGING_DATABASE_ID, definition)
                .getId();
        return new FollowedTables.Table(
                tableId,
                standby.databaseId(),
                sourceId,
                command.position(),
                Map.of(),
                NO_JOBS,
                0,
                ReadChanges.CopyProgress.NONE);
    }

    private PartitionState createPartition(TableState table, ReadChanges.PartitionChange change) {
        if (table.isStaged()) {
            table.findPartition(change.key()).ifPresent(context.tablets()::dropUnusedPartition);
        }
        PartitionState partition = context.allocator()
                .addPartition(table, change.key(), change.stripes().bucketCount(), /* staged= */ !table.isStaged());
        tables.putPartition(partition, new FollowedTables.Partition(change.id(), new long[0]));
        return partition;
    }

    private RoundCommands.PreparedPartition describePartition(PartitionState partition, int[] indexes) {
        FollowedTables.Partition known = tables.findPartition(partition).orElseThrow();
        List<TabletDescriptor> tablets = Arrays.stream(indexes)
                .mapToObj(index ->
                        partition.getTablets().get(index).getPlacement().toDescriptor())
                .toList();
        return new RoundCommands.PreparedPartition(
                new PartitionDescriptor(partition.getId(), partition.getKey(), tablets, partition.getBucketCount()),
                Arrays.stream(indexes).mapToLong(partition::getTabletVersion).toArray(),
                Arrays.stream(indexes).mapToLong(known::getSourceVersion).toArray());
    }
}
