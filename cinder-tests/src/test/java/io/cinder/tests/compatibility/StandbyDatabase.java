package io.cinder.tests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.client.Push;
import io.cinder.client.PushResult;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.util.List;

/// Writes and checks a standby whose source is gone. Existing archives depend on these contents, so they never change.
///
/// @param prefix distinguishes the standbys of one archive
record StandbyDatabase(TestCluster cluster, String prefix) {
    private static final String QUERY = "SELECT id FROM sales ORDER BY id";
    private static final List<String> EXPECTED_ROWS = List.of("1", "3", "5");

    /// @param source has one node
    void writeContents(TestCluster source) {
        source.getClient().executeStatement(null, "CREATE DATABASE " + getName());
        executeStatement(source, "CREATE TABLE sales (id INT) PROPERTIES ('replication_num' = '1')");
        pushRows(source, "copied", "1\n2\n");
        executeStatement(source, "ENABLE STANDBY FOR " + getName());
        int sourcePort =
                source.getLocalCluster().findLeader().getInternalAddress().port();
        cluster.getClient()
                .executeStatement(
                        null,
                        "CREATE STANDBY %s FROM '%s:%d' PROPERTIES ('replication_num' = '3')"
                                .formatted(getName(), ClusterArchive.GENERATOR_HOST, sourcePort));
        waitForLabel("copied");

        pushRows(source, "followed", "3\n");
        pushRows(source, "reverted", "4\n");
        waitForLabel("reverted");
        executeStatement(source, "REVERT LOAD WHERE LABEL = 'reverted'");
        executeStatement(source, "DELETE FROM sales WHERE id = 2");
        pushRows(source, "last", "5\n");
        waitForLabel("last");
        assertThat(cluster.queryRows(getName(), QUERY)).isEqualTo(EXPECTED_ROWS);
    }

    /// Changes the database, so it runs once.
    void assertPromotionKeepsRowsAndLabels() {
        assertThat(cluster.queryRows(getName(), QUERY)).isEqualTo(EXPECTED_ROWS);
        assertThat(cluster.sendRequest(0, RawRequest.ofSql(getName(), "INSERT INTO sales VALUES (6)"))
                        .body())
                .contains("READ_ONLY");

        executeStatement(cluster, "PROMOTE STANDBY %s FORCE".formatted(getName()));
        assertThat(pushRows(cluster, "copied", "1\n2\n").duplicate()).isTrue();
        assertThat(pushRows(cluster, "followed", "3\n").duplicate()).isTrue();
        pushRows(cluster, "promoted", "7\n");
        assertThat(cluster.queryRows(getName(), QUERY)).containsExactly("1", "3", "5", "7");
    }

    private void waitForLabel(String label) {
        Waits.waitUntil(
                "the standby has label=" + label,
                TestCluster.TIMEOUT,
                () -> cluster.getClient().getLabelState(getName(), label).equals("VISIBLE"));
    }

    private String getName() {
        return prefix + "_standby";
    }

    private PushResult pushRows(TestCluster target, String label, String rows) {
        return target.getClient().pushBatch(Push.ofText(getName(), "sales", label, rows));
    }

    private void executeStatement(TestCluster target, String sql) {
        target.getClient().executeStatement(getName(), sql);
    }
}
