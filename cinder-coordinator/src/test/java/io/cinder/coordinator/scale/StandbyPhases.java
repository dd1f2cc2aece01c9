package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.core.id.TableId;
import io.cinder.protocol.standby.LocateRows;
import io.cinder.protocol.standby.ReadChanges;
import io.cinder.protocol.standby.SourcePosition;
import io.cinder.protocol.standby.StandbyCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads a table of a [LargeCluster] as its standby does, without the rows.
final class StandbyPhases {
    private final LargeCluster cluster;
    private final LargeTable table;

    StandbyPhases(LargeCluster cluster, LargeTable table) {
        this.cluster = cluster;
        this.table = table;
    }

    void readFirstCopyAndOneRound(int expectedTabletCount) {
        cluster.call(new StandbyCommand.SetSource(cluster.createRequestId(), LargeCluster.DATABASE, true));
        TableId tableId = table.descriptor.id();
        ReadChanges.Changes changes = readChanges(null, List.of());
        int tabletCount = locateTablets(changes);
        while (!changes.progressByTable().isEmpty()) {
            changes = readChanges(
                    null,
                    List.of(new ReadChanges.KnownTable(
                            tableId,
                            changes.source().position(),
                            0,
                            changes.progressByTable().get(tableId))));
            tabletCount += locateTablets(changes);
        }
        assertThat(tabletCount).isEqualTo(expectedTabletCount);

        table.loadTablets(List.of(table.getTabletId(0, 0), table.getTabletId(1, 0)));
        assertThat(locateTablets(readChanges(
                        changes.source(),
                        List.of(new ReadChanges.KnownTable(tableId, null, 0, ReadChanges.CopyProgress.NONE)))))
                .isEqualTo(2);
    }

    private ReadChanges.Changes readChanges(@Nullable SourcePosition since, List<ReadChanges.KnownTable> known) {
        return cluster.call(
                new ReadChanges(LargeCluster.DATABASE, since, known, CoordinatorConfig.DEFAULT.assignmentPageSize()));
    }

    private int locateTablets(ReadChanges.Changes changes) {
        return changes.changedTables().getFirst().partitions().stream()
                .map(partition -> new LocateRows.Partition(partition, new long[partition.indexes().length]))
                .mapToInt(partition -> cluster.call(new LocateRows(changes.source(), List.of(partition)))
                        .partitions()
                        .getFirst()
                        .rows()
                        .size())
                .sum();
    }
}
