package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TableId;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.transaction.ViewDeltas;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.CreateMaterializedView;
import io.cinder.protocol.view.ReadViewCommits;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A replica discards the deltas through the evicted position, and lags until a flush reaches that position.
class ViewGenerationsTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);
    private final PartitionDescriptor viewPartition = createViewPartition();
    private final TabletDescriptor viewTablet = viewPartition.tablets().getFirst();

    @Test
    void reloadEvictsOnlyThroughClosedGenerationIfLaterCommitsHaveNoDeltas() {
        long closedEndPosition = commitClosedGeneration();
        cluster.commitLoad(table, "without-deltas", 0);

        cluster.group.electReloadedLeader();

        assertThat(readCommits().position()).isGreaterThan(closedEndPosition);
        assertThat(readCommits().evictedPosition()).isEqualTo(closedEndPosition);
    }

    @Test
    void reloadEvictsCommitsOfOpenGeneration() {
        long closedEndPosition = commitClosedGeneration();
        commitWithDeltas("open");

        cluster.group.electReloadedLeader();

        assertThat(readCommits().evictedPosition()).isEqualTo(closedEndPosition + 1);
    }

    private PartitionDescriptor createViewPartition() {
        cluster.commitLoad(table, "first", 0);
        var view = new MaterializedView(new TableId(0), "totals", table.getSchema(), "", List.of(), "");
        cluster.call(new CreateMaterializedView(cluster.createRequestId(), table.id(), view, false));
        MaterializedView created =
                cluster.readTable(table).descriptor().materializedViews().getFirst();
        return cluster.readTable(created.describeTable(table))
                .partitions()
                .get(0L)
                .descriptor();
    }

    /// Returns the end position of the generation. Scripted nodes never flush it.
    private long commitClosedGeneration() {
        commitWithDeltas("closed");
        long position = readCommits().position();
        cluster.call(new CloseViewGeneration(viewTablet.id(), position));
        return position;
    }

    private void commitWithDeltas(String label) {
        var buckets = new BitSet();
        buckets.set(0);
        var deltas = new ViewDeltas(List.of(new ViewDeltas.Partition(viewPartition.id(), buckets, 0)));
        cluster.call(cluster.prepareLoad(table, label, 0).withViewDeltas(deltas));
    }

    private ReadViewCommits.TabletCommits readCommits() {
        var request = new ReadViewCommits(
                null,
                0,
                viewTablet.replicaNodeIds().getFirst(),
                List.of(new ReadViewCommits.Cursor(viewTablet.id(), 0)));
        return cluster.call(new ReadViewCommits.FromLeader(request)).tablets().getFirst();
    }
}
