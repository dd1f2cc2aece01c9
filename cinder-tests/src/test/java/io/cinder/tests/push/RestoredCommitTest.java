package io.cinder.tests.push;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/// Repeats commits and resends batches after their table was dropped, restored or replaced.
@ExtendWith(SharedCluster.class)
class RestoredCommitTest {
    private static final String SUCCESS = "\"Success\"";
    private static final String NOT_FOUND = "TRANSACTION_NOT_FOUND";

    private final TestCluster cluster;
    private final TwoPhaseClient client;
    /// Also the name of the repository.
    private final String database;

    RestoredCommitTest(TestCluster cluster) {
        this.cluster = cluster;
        client = TwoPhaseClient.createWithTable(cluster);
        database = client.database();
        executeSql("CREATE REPOSITORY %s WITH LOCAL ON LOCATION 'file://%s'"
                .formatted(
                        database, cluster.getLocalCluster().getImportDirectory().resolve(database)));
    }

    @Test
    void confirmsOnlyCommitsThatTheRestoredTableHas() {
        long earlierId = commitBatch(1);
        runBackup("first");
        long laterId = commitBatch(2);
        executeSql("DROP TABLE items FORCE");
        runRestore("first", "items");

        assertThat(client.readBatchIds()).containsExactly(1);
        assertThat(commitById(laterId)).contains(NOT_FOUND);
        assertThat(commitByLabel(2)).contains(NOT_FOUND);
        assertThat(commitById(earlierId)).contains(SUCCESS);
        assertThat(commitByLabel(1)).contains(SUCCESS);
        assertThat(sendRequest(client.createSecondPhase("commit", earlierId).withHeader("label", "other")))
                .contains("does not have label");
    }

    @Test
    void findsCommitOfRecreatedTableOnlyAfterRecovery() {
        long id = commitBatch(1);
        executeSql("DROP TABLE items", Batches.CREATE_TABLE);
        assertThat(commitById(id)).contains(NOT_FOUND);

        executeSql("RECOVER TABLE items AS recovered");
        assertThat(commitById(id)).contains(SUCCESS);
    }

    @Test
    void doesNotConfirmAbortedTransactionWithCommitOfRecoveredTable() {
        long id = commitBatch(1);
        executeSql("DROP TABLE items", Batches.CREATE_TABLE);
        client.sendSecondPhase(0, "abort", client.precommitBatch(0, 1));
        executeSql("RECOVER TABLE items AS recovered");

        assertThat(commitByLabel(1)).contains("already aborted");
        assertThat(commitById(id)).contains(SUCCESS);
        executeSql("DROP TABLE items");
        assertThat(commitByLabel(1)).contains(SUCCESS);
    }

    @Test
    void confirmsCommitAfterPlainSwapAndRename() {
        runBackup("first");
        long id = commitBatch(1);
        runRestore("first", "items AS items_copy");
        executeSql("CREATE TABLE other LIKE items", "ALTER TABLE items SWAP WITH other");
        assertThat(commitById(id)).contains(SUCCESS);
        assertThat(commitByLabel(1)).contains(SUCCESS);

        executeSql("ALTER TABLE other RENAME archived", "DROP TABLE items");
        assertThat(commitById(id)).contains(SUCCESS);
        assertThat(commitByLabel(1)).contains(SUCCESS);
    }

    private long commitBatch(int batchId) {
        long id = client.precommitBatch(0, batchId);
        assertThat(commitById(id)).contains(SUCCESS);
        return id;
    }

    private String commitById(long id) {
        return sendRequest(client.createSecondPhase("commit", id));
    }

    private String commitByLabel(int batchId) {
        return sendRequest(client.createSecondPhase("commit", Batches.getLabel(batchId)));
    }

    private String sendRequest(RawRequest request) {
        return client.sendRequest(0, request).toString();
    }

    private void runBackup(String snapshotName) {
        runJob("BACKUP SNAPSHOT %s TO %s".formatted(snapshotName, database));
    }

    private void runRestore(String snapshotName, String tables) {
        runJob("RESTORE SNAPSHOT %s FROM %s ON (%s)".formatted(snapshotName, database, tables));
    }

    private void runJob(String statement) {
        assertThat(cluster.runBackupJob(database, statement)).containsEntry("Status", "OK");
    }

    private void executeSql(String... statements) {
        for (String statement : statements) {
            cluster.getClient().executeStatement(database, statement);
        }
    }
}
