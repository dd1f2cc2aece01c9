package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.protocol.audit.AuditEntry;
import io.cinder.protocol.audit.BeginAudit;
import io.cinder.protocol.audit.ScanAuditLog;
import io.cinder.protocol.ddl.DropTable;
import io.cinder.protocol.membership.CountTabletsAtRisk;
import io.cinder.protocol.membership.GetClusterStatus;
import io.cinder.protocol.membership.GetClusterStatus.CommitTotals;
import io.cinder.protocol.membership.GetClusterStatus.DegradedTable;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(4);

    @Test
    void silentReplicasFirstBlockLoadsAndThenQueries() {
        List<ScriptedNode> holders = getHolders(loadTable("sales", 1, /* sharesTablets= */ true));
        assertThat(readDegradedTables()).isEmpty();

        holders.get(0).silent = true;
        assertThat(readDegradedTables()).containsExactly("sales");
        holders.get(1).silent = true;
        assertThat(readDegradedTables()).containsExactly("sales blocked");
        holders.get(2).silent = true;
        assertThat(readDegradedTables()).containsExactly("sales blocked unavailable");

        holders.forEach(node -> node.silent = false);
        assertThat(readDegradedTables()).isEmpty();
    }

    @Test
    void reportsSilentNodeToOthersBeforeItIsDead() {
        cluster.advanceSeconds(1);
        ScriptedNode silent = cluster.nodes.getLast();
        silent.silent = true;
        cluster.advanceSeconds(3);
        assertThat(cluster.call(cluster.nodes.getFirst().createHeartbeat(0)).silentNodeIds())
                .containsExactly(silent.incarnation.nodeId());

        silent.silent = false;
        cluster.advanceSeconds(2);
        assertThat(cluster.call(cluster.nodes.getFirst().createHeartbeat(0)).silentNodeIds())
                .isEmpty();
    }

    @Test
    void dataIsUnavailableIfOnlyIncompleteReplicasRespond() {
        TabletDescriptor tablet = loadTable("sales", 1, /* sharesTablets= */ true);
        List<ScriptedNode> holders = getHolders(tablet);

        holders.get(0).gaps.put(tablet.id(), 0L);
        assertThat(readDegradedTables()).containsExactly("sales");

        holders.get(1).maxDurableIndex = 0;
        holders.get(1).restart();
        holders.get(2).silent = true;
        assertThat(readDegradedTables()).containsExactly("sales unavailable");
    }

    @Test
    void stopIsUnsafeWhilePeerHasNotAppliedCommit() {
        List<ScriptedNode> holders = getHolders(loadTable("sales", 1, /* sharesTablets= */ true));
        var request = new CountTabletsAtRisk(List.of(holders.getFirst().process.getName()));
        holders.getLast().maxReportedIndex = cluster.group.getLastIndex();
        cluster.commitLoad(cluster.readCatalog().getTable(CoordinatorFixture.DATABASE, "sales"), "missed", 0);
        cluster.advanceSeconds(2);
        assertThat(cluster.call(request).tabletCount()).isOne();
        assertThat(readDegradedTables()).containsExactly("sales");

        holders.getLast().maxReportedIndex = Long.MAX_VALUE;
        cluster.advanceSeconds(1);
        assertThat(cluster.call(request).tabletCount()).isZero();
    }

    @Test
    void stopIsUnsafeWhilePeerLacksRowsOfRecycleBin() {
        List<ScriptedNode> holders = getHolders(loadTable("sales", 1, /* sharesTablets= */ true));
        var request = new CountTabletsAtRisk(List.of(holders.getFirst().process.getName()));
        holders.getLast().maxReportedIndex = cluster.group.getLastIndex();
        cluster.commitLoad(cluster.readCatalog().getTable(CoordinatorFixture.DATABASE, "sales"), "missed", 0);
        cluster.call(new DropTable(cluster.createRequestId(), "retail", "sales", false, /* force= */ false));
        cluster.advanceSeconds(2);
        assertThat(cluster.call(request).tabletCount()).isOne();

        holders.getLast().maxReportedIndex = Long.MAX_VALUE;
        cluster.advanceSeconds(1);
        assertThat(cluster.call(request).tabletCount()).isZero();
    }

    @Test
    void loadsAvoidSharedTabletsWithoutMajority() {
        loadTable("bucketed", 8, /* sharesTablets= */ false);
        loadTable("shared", 8, /* sharesTablets= */ true);

        cluster.nodes.subList(0, 2).forEach(node -> node.silent = true);

        assertThat(readDegradedTables()).containsExactly("bucketed blocked", "shared");
    }

    @Test
    void fullDisksOfAMajorityBlockLoads() {
        List<ScriptedNode> holders = getHolders(loadTable("sales", 8, /* sharesTablets= */ true));

        holders.get(0).refusesLoads = true;
        assertThat(readDegradedTables()).containsExactly("sales");
        holders.get(1).refusesLoads = true;
        assertThat(readDegradedTables()).containsExactly("sales blocked");
    }

    @Test
    void stopIsUnsafeIfItLeavesNoMajorityWithSpaceForLoads() {
        List<ScriptedNode> holders = getHolders(loadTable("sales", 1, /* sharesTablets= */ true));
        holders.getFirst().refusesLoads = true;
        cluster.advanceSeconds(2);

        assertThat(holders)
                .map(holder -> cluster.call(new CountTabletsAtRisk(List.of(holder.process.getName())))
                                .tabletCount()
                        == 0)
                .containsExactly(true, false, false);
    }

    @Test
    void auditOutcomeIsUnknownOnceItsNodeHasRestarted() {
        ScriptedNode node = cluster.nodes.getFirst();
        cluster.call(
                new BeginAudit(cluster.createRequestId(), "root", "client", null, "DROP TABLE t", node.incarnation));
        assertThat(cluster.call(new ScanAuditLog(Long.MAX_VALUE))
                        .entries()
                        .getFirst()
                        .outcome())
                .isNull();

        node.restart();

        assertThat(cluster.call(new ScanAuditLog(Long.MAX_VALUE))
                        .entries()
                        .getFirst()
                        .outcome())
                .isEqualTo(AuditEntry.Outcome.UNKNOWN);
    }

    @Test
    void totalsCountOnlyCommittedLoads() {
        TableDescriptor table = cluster.createTable("sales", 2);
        cluster.commitLoad(table, "committed", 0);
        cluster.prepareLoad(table, "open", 0);

        assertThat(cluster.call(new GetClusterStatus()).commits())
                .extracting(CommitTotals::loadCount, CommitTotals::rowCount, CommitTotals::inputBytes)
                .containsExactly(1L, 2L, 100L);
    }

    /// Returns the first tablet of the new table.
    private TabletDescriptor loadTable(String name, int bucketCount, boolean sharesTablets) {
        TableDescriptor table = cluster.createTable(CoordinatorFixture.defineTable(
                name, bucketCount, Map.of("shared_tablets", String.valueOf(sharesTablets))));
        cluster.commitLoad(table, name, 0);
        return cluster.readTable(table)
                .partitions()
                .get(0L)
                .descriptor()
                .tablets()
                .getFirst();
    }

    private List<ScriptedNode> getHolders(TabletDescriptor tablet) {
        return cluster.nodes.stream()
                .filter(node -> tablet.replicaNodeIds().contains(node.getId()))
                .toList();
    }

    private List<String> readDegradedTables() {
        cluster.advanceSeconds(2);
        return cluster.call(new GetClusterStatus()).availability().degradedTables().stream()
                .map(ClusterStatusTest::describeTable)
                .toList();
    }

    private static String describeTable(DegradedTable table) {
        return table.table()
                + (table.loadsBlocked() ? " blocked" : "")
                + (table.dataUnavailable() ? " unavailable" : "");
    }
}
