package io.cinder.tests.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cinder.tests.harness.SharedCluster;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.support.RawHttpClient;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class TwoPhaseCommitTest {
    private static final String STATUS_OK = "\"Status\":\"OK\"";

    private final TestCluster cluster;
    private final TwoPhaseClient client;

    TwoPhaseCommitTest(TestCluster cluster) {
        this.cluster = cluster;
        this.client = TwoPhaseClient.createWithTable(cluster);
    }

    @Test
    void hidesPreparedRowsWithoutDelayingOtherLoadsUntilAnotherNodeCommits() {
        long id = client.precommitBatch(0, 1);
        assertThat(Batches.getStatus(cluster.sendRequest(0, Batches.createPush(client.database(), 2))))
                .isEqualTo("Success");
        assertThat(client.readBatchIds()).containsExactly(2);
        assertThat(client.getLabelState("batch-1")).isEqualTo("PREPARED");

        assertThat(client.sendSecondPhase(1, "commit", id))
                .isEqualTo("Success: transaction [%d] commit successfully.", id);
        assertThat(client.sendSecondPhase(2, "commit", id))
                .isEqualTo("Success: transaction [%d] is already visible, not pre-committed.", id);
        assertThat(client.sendSecondPhase(3, "abort", id)).startsWith("Fail").doesNotContain("is already");
        assertThat(Batches.getStatus(cluster.sendRequest(0, Batches.createPush(client.database(), 1))))
                .isEqualTo("Label Already Exists");
        assertThat(client.sendPrecommit(0, "batch-1", "")
                        .get("ExistingJobStatus")
                        .asText())
                .isEqualTo("FINISHED");
        assertThat(client.readBatchIds()).containsExactly(1, 2);
    }

    @Test
    void answersEveryConcurrentCommitWithSuccessAndLoadsOnce() throws Exception {
        long id = client.precommitBatch(0, 1);
        List<Callable<String>> commits = IntStream.range(0, 16)
                .<Callable<String>>mapToObj(index -> () -> client.sendSecondPhase(index % 4, "commit", id))
                .toList();

        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<String> response : threads.invokeAll(commits)) {
                assertThat(response.get()).startsWith("Success");
            }
        }
        assertThat(client.readBatchIds()).containsExactly(1);
    }

    @Test
    void reservesLabelUntilAbort() {
        long id = client.precommitBatch(0, 1);

        JsonNode duplicate = client.sendPrecommit(1, "batch-1", "");
        assertThat(duplicate.get("ExistingJobStatus").asText()).isEqualTo("PRECOMMITTED");
        assertThat(duplicate.get("TwoPhaseCommit").textValue()).isEqualTo("true");
        assertThat(duplicate.get("Message").asText())
                .startsWith("errCode = 2, detailMessage = Label [batch-1] has already been used, relate to txn [" + id
                        + "]");
        assertThat(cluster.sendRequest(2, Batches.createPush(client.database(), 1))
                        .body())
                .contains("LABEL_IN_USE");

        assertThat(client.sendSecondPhase(3, "abort", id)).startsWith("Success");
        long retryId = client.precommitBatch(1, 1);
        assertThat(client.sendSecondPhase(0, "abort", id))
                .startsWith("Success: transaction [" + id + "] is already aborted");
        assertThat(client.sendSecondPhase(0, "commit", id))
                .startsWith("Fail: transaction [" + id + "] is already aborted");
        assertThat(client.sendSecondPhase(0, "commit", retryId)).startsWith("Success");
        assertThat(client.readBatchIds()).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE TABLE items",
                "ALTER TABLE items DROP PARTITION p20270101",
                "DROP TABLE items",
                "DROP DATABASE {database}"
            })
    void refusesConflictingDdlUnlessForced(String template) {
        String statement = template.replace("{database}", client.database());
        long id = client.precommitBatch(0, 1);

        assertThatThrownBy(() -> cluster.getClient().executeStatement(client.database(), statement))
                .hasMessageContainingAll("batch-1", "FORCE");
        assertThat(client.getLabelState("batch-1")).isEqualTo("PREPARED");

        cluster.getClient().executeStatement(client.database(), statement + " FORCE");
        assertThat(client.sendSecondPhase(1, "commit", id)).startsWith("Fail");
    }

    @Test
    void commitsLoadsThatReachedDifferentNodesAtomically() {
        assertThat(client.sendStep(0, "begin", "a")).isEqualTo("OK");
        assertThat(client.sendStep(1, "begin", "a")).isEqualTo("LABEL_ALREADY_EXISTS");
        assertThat(client.loadBatch(1, "a", 1)).isEqualTo("OK");
        assertThat(client.loadBatch(2, "a", 2)).isEqualTo("OK");
        assertThat(client.sendRequest(3, client.createStep("prepare", "a", ""))
                        .get("NumberLoadedRows")
                        .asInt())
                .isEqualTo(2 * Batches.ROW_COUNT);
        assertThat(client.loadBatch(2, "a", 3)).isEqualTo("FAILED");
        assertThat(client.readBatchIds()).isEmpty();

        assertThat(client.sendStep(0, "commit", "a")).isEqualTo("OK");
        assertThat(client.sendStep(1, "commit", "a")).isEqualTo("OK");
        assertThat(client.sendStep(2, "rollback", "a")).isEqualTo("FAILED");
        assertThat(client.sendStep(2, "prepare", "unused")).isEqualTo("TXN_NOT_EXISTS");
        assertThat(client.readBatchIds()).containsExactly(1, 2);
    }

    @Test
    void refusesRowsInTheBodyOfAStepThatLoadsNone() {
        String rows = Batches.formatRows(2, Batches.ROW_COUNT);
        client.sendStep(0, "begin", "a");
        client.loadBatch(1, "a", 1);
        RawRequest dorisCommit = client.createSecondPhase("commit", client.precommitBatch(0, 3));

        for (RawRequest request : List.of(
                client.createStep("begin", "b", rows),
                client.createStep("prepare", "a", rows),
                client.createStep("commit", "a", rows),
                new RawRequest("PUT", dorisCommit.target(), dorisCommit.headers(), UTF_8.encode(rows)))) {
            assertThat(cluster.sendRequest(2, request).body()).contains("loads no rows");
        }
        assertThat(client.getLabelState("a")).isEqualTo("PREPARE");
        assertThat(client.readBatchIds()).isEmpty();
    }

    @Test
    void commitsWithoutPrepareAcrossSchemaChange() {
        client.sendStep(0, "begin", "a");
        client.loadBatch(1, "a", 1);
        cluster.getClient()
                .executeStatement(client.database(), "ALTER TABLE items ADD COLUMN quantity INT DEFAULT '1'");
        client.sendRequest(1, client.createStep("load", "a", "2,0,2027-01-01,50\n"));

        assertThat(client.sendStep(2, "commit", "a")).isEqualTo("OK");
        assertThat(cluster.queryRows(client.database(), "SELECT COUNT(*), SUM(quantity) FROM items"))
                .containsExactly("101|150");
    }

    @Test
    void abortsTransactionOnIdenticalLoadWithoutSequenceNumber() {
        client.sendStep(0, "begin", "a");
        client.loadBatch(1, "a", 1);
        client.loadBatch(2, "a", 2);

        assertThat(client.loadBatch(3, "a", 1)).isEqualTo("FAILED");

        assertThat(client.getLabelState("a")).isEqualTo("ABORTED");
    }

    @Test
    void addsEachNumberedLoadOnce() {
        client.sendStep(0, "begin", "a");

        assertThat(List.of(
                        sendNumberedLoad(0, 1), sendNumberedLoad(0, 1), sendNumberedLoad(1, 1), sendNumberedLoad(0, 1)))
                .containsOnly("OK");
        assertThat(List.of(sendNumberedLoad(1, 2), sendNumberedLoad(3, 2))).containsOnly("FAILED");

        assertThat(client.sendStep(0, "commit", "a")).isEqualTo("OK");
        assertThat(cluster.queryRows(client.database(), "SELECT COUNT(*) FROM items"))
                .containsExactly("2");
    }

    private String sendNumberedLoad(int sequenceNumber, int batchId) {
        RawRequest load = client.createStep("load", "a", Batches.formatRows(batchId, 1));
        return client.sendRequest(sequenceNumber, load.withHeader("sequence_number", Integer.toString(sequenceNumber)))
                .get("Status")
                .asText();
    }

    @Test
    void refusesStepsThatNameAnotherTableOrLabel() {
        cluster.getClient().executeStatement(client.database(), Batches.CREATE_TABLE.replace("items", "other"));
        String id = Long.toString(client.precommitBatch(0, 1));
        String otherTable = "/api/" + client.database() + "/other/";
        List<RawRequest> requests = new ArrayList<>();
        for (String step : List.of("load", "prepare", "commit", "rollback")) {
            requests.add(client.createStep(step, "batch-1", "").withHeader("table", "other"));
            requests.add(client.createStep(step, "batch-2", "").withHeader("txn_id", id));
        }
        for (String operation : List.of("commit", "abort")) {
            RawRequest request = client.createSecondPhase(operation, Long.parseLong(id));
            requests.add(request.withHeader("label", "batch-2"));
            requests.add(new RawRequest("PUT", otherTable + "_stream_load_2pc", request.headers(), request.body()));
        }
        requests.add(new RawRequest("POST", otherTable + "_cancel?label=batch-1", Map.of(), UTF_8.encode("")));

        for (RawRequest request : requests) {
            assertThat(cluster.sendRequest(1, request).body())
                    .as(request.toString())
                    .contains("had no effect");
        }
        assertThat(client.getLabelState("batch-1")).isEqualTo("PREPARED");
    }

    @Test
    void refusesCommitOfOnePhaseLoadOrForeignId() {
        client.sendSecondPhase(0, "abort", client.precommitBatch(0, 1));
        long pushId = cluster.sendRequest(0, Batches.createPush(client.database(), "items", "batch-1", ""))
                .parseJson()
                .get("TxnId")
                .asLong();

        assertThat(client.sendStep(1, "commit", "batch-1")).isEqualTo("FAILED");
        assertThat(client.sendSecondPhase(1, "commit", pushId))
                .startsWith("Fail")
                .contains("not a two-phase");
        assertThat(client.sendSecondPhase(1, "commit", 1)).isEqualTo("Fail: transaction [1] not found");
        assertThat(pushId).isGreaterThan(1L << 40);
    }

    @Test
    void abortsWholeTransactionWhenOneLoadFails() {
        client.sendStep(0, "begin", "a");
        client.loadBatch(1, "a", 1);

        assertThat(client.sendRequest(2, client.createStep("load", "a", "x,y,z\n"))
                        .get("ErrorCode")
                        .asText())
                .isEqualTo("INVALID_ROW");
        assertThat(client.getLabelState("a")).isEqualTo("ABORTED");
        assertThat(client.sendStep(3, "commit", "a")).isEqualTo("FAILED");
        assertThat(client.readBatchIds()).isEmpty();
    }

    @Test
    void freesLabelOnCancelAndOnEachTimeout() {
        client.sendStep(0, "begin", "cancelled");
        client.sendRequest(1, client.createCancel("cancelled"));
        client.sendRequest(0, client.createStep("begin", "idle", "").withHeader("idle_transaction_timeout", "1"));
        client.sendRequest(0, client.createStep("begin", "slow", "").withHeader("timeout", "1"));
        client.sendStep(0, "begin", "prepared");
        client.sendRequest(0, client.createStep("prepare", "prepared", "").withHeader("prepared_timeout", "1"));

        for (String label : List.of("cancelled", "idle", "slow", "prepared")) {
            Waits.waitUntil(
                    label + " is aborted",
                    TestCluster.TIMEOUT,
                    () -> client.getLabelState(label).equals("ABORTED"));
            assertThat(client.sendStep(2, "begin", label)).isEqualTo("OK");
        }
    }

    @Test
    void expiresPreparedTransactionByTheTimeoutOfItsBegin() {
        client.sendRequest(0, client.createStep("begin", "a", "").withHeader("prepared_timeout", "1"));
        client.loadBatch(1, "a", 1);
        assertThat(client.sendStep(2, "prepare", "a")).isEqualTo("OK");

        Waits.waitUntil(
                "the transaction expires",
                TestCluster.TIMEOUT,
                () -> client.getLabelState("a").equals("ABORTED"));
    }

    @Test
    void expiresPreparedTransactionByTheTimeoutOfItsLoad() {
        client.sendStep(0, "begin", "a");
        client.sendRequest(
                1, client.createStep("load", "a", Batches.formatRows(1, 1)).withHeader("prepared_timeout", "1"));
        client.loadBatch(2, "a", 2);
        assertThat(client.sendStep(3, "prepare", "a")).isEqualTo("OK");

        Waits.waitUntil(
                "the transaction expires",
                TestCluster.TIMEOUT,
                () -> client.getLabelState("a").equals("ABORTED"));
    }

    @Test
    void requiresLoadPrivilegeOnTheTableOfTheTransaction() {
        String user = "loader_" + client.database();
        for (String statement : List.of(
                Batches.CREATE_TABLE.replace("items", "other"),
                "CREATE USER " + user + " IDENTIFIED BY 'long-enough-password'",
                "GRANT LOAD ON " + client.database() + ".other TO " + user)) {
            cluster.getClient().executeStatement(client.database(), statement);
        }
        String authorization =
                "Basic " + Base64.getEncoder().encodeToString((user + ":long-enough-password").getBytes(UTF_8));
        long id = client.precommitBatch(0, 1);
        client.sendStep(0, "begin", "a");

        try (var userClient = new RawHttpClient(cluster.getNodes().get(1).getHttpUrl(), authorization)) {
            for (RawRequest request : List.of(
                    client.createSecondPhase("commit", id),
                    client.createSecondPhase("abort", id),
                    client.createStep("begin", "b", ""),
                    client.createStep("load", "a", ""),
                    client.createStep("commit", "a", "").withHeader("table", "other"))) {
                assertThat(userClient.sendRequest(request, TestCluster.TIMEOUT).body())
                        .contains("ACCESS_DENIED");
            }
            assertThat(userClient
                            .sendRequest(
                                    RawRequest.ofGet("/api/" + client.database() + "/get_load_state?label=batch-1"),
                                    TestCluster.TIMEOUT)
                            .body())
                    .contains("UNKNOWN");
            String committedId = cluster.sendRequest(0, Batches.createPush(client.database(), 2))
                    .parseJson()
                    .get("TxnId")
                    .asText();
            for (String label : List.of("batch-1", "batch-2")) {
                RawRequest push = Batches.createPush(client.database(), "other", label, "");
                for (RawRequest request : List.of(
                        push,
                        push.withHeader("two_phase_commit", "true"),
                        client.createStep("begin", label, "").withHeader("table", "other"),
                        client.createSecondPhase("commit", label))) {
                    assertThat(userClient
                                    .sendRequest(request, TestCluster.TIMEOUT)
                                    .body())
                            .containsAnyOf("LABEL_IN_USE", "LABEL_CONFLICT", "ACCESS_DENIED")
                            .doesNotContain(Long.toString(id), committedId, "rowCount", "items");
                }
            }
            RawRequest misdirectedLoad = client.createStep("load", "a", "").withHeader("table", "other");
            assertThat(userClient
                            .sendRequest(misdirectedLoad, TestCluster.TIMEOUT)
                            .body())
                    .contains("did not begin on table 'other'");
        }
        assertThat(TwoPhaseClient.createWithTable(cluster).sendSecondPhase(0, "commit", id))
                .isEqualTo("Fail: transaction [%d] not found", id);
        assertThat(client.getLabelState("batch-1")).isEqualTo("PREPARED");
    }

    @Test
    void continuesTransactionUnderItsOriginalTableNameAndGrantAfterSwap() {
        cluster.getClient().executeStatement(client.database(), "CREATE TABLE other LIKE items");
        try (RawHttpClient owner = createLoader("owner")) {
            assertThat(sendAs(owner, client.createStep("begin", "a", ""))).contains(STATUS_OK);
            cluster.getClient().executeStatement(client.database(), "ALTER TABLE items SWAP WITH other");

            assertThat(sendAs(owner, client.createStep("load", "a", Batches.formatRows(1, 2))))
                    .contains(STATUS_OK);
            for (String step : List.of("prepare", "commit", "commit")) {
                assertThat(sendAs(owner, client.createStep(step, "a", ""))).contains(STATUS_OK);
            }
            assertThat(sendAs(owner, RawRequest.ofGet("/api/" + client.database() + "/get_load_state?label=a")))
                    .contains("VISIBLE");
            assertThat(sendAs(owner, client.createStep("commit", "a", "").withHeader("table", "third")))
                    .contains("had no effect");
        }
        assertThat(cluster.queryRows(client.database(), "SELECT (SELECT COUNT(*) FROM items), COUNT(*) FROM other"))
                .containsExactly("0|2");
    }

    @Test
    void tellsItsOwnerTheIdOfLabelThatIsPreparedInSwappedTable() {
        cluster.getClient().executeStatement(client.database(), "CREATE TABLE other LIKE items");
        JsonNode prepared = client.sendPrecommit(0, "a", Batches.formatRows(1, 2));
        cluster.getClient().executeStatement(client.database(), "ALTER TABLE items SWAP WITH other");

        JsonNode probe = client.sendPrecommit(1, "a", "");
        assertThat(probe.path("Status").asText()).isEqualTo("Label Already Exists");
        assertThat(probe.path("Message").asText())
                .contains(prepared.path("TxnId").asText());
        client.sendSecondPhase(2, "abort", prepared.path("TxnId").asLong());
        assertThat(client.getLabelState("a")).isEqualTo("ABORTED");
    }

    @Test
    void refusesStepsOfNewUserWithTheNameOfTheDroppedOwner() {
        try (RawHttpClient owner = createLoader("owner")) {
            sendAs(owner, client.createStep("begin", "a", ""));
            sendAs(owner, client.createStep("load", "a", Batches.formatRows(1, Batches.ROW_COUNT)));
            assertThat(sendAs(owner, client.createStep("prepare", "a", ""))).contains(STATUS_OK);
        }
        cluster.getClient().executeStatement(client.database(), "DROP USER owner_" + client.database());
        try (RawHttpClient successor = createLoader("owner")) {
            assertThat(sendAs(successor, client.createStep("commit", "a", ""))).contains("another user began");
            assertThat(sendAs(successor, client.createSecondPhase("abort", "a")))
                    .contains("another user began");
        }
        assertThat(client.sendStep(0, "commit", "a")).isEqualTo("OK");
        assertThat(client.readBatchIds()).containsExactly(1);
    }

    @Test
    void refusesStepsOfAnotherUserUnlessItAdministersTheTable() {
        try (RawHttpClient owner = createLoader("owner");
                RawHttpClient stranger = createLoader("stranger")) {
            assertThat(sendAs(owner, client.createStep("begin", "a", ""))).contains(STATUS_OK);
            assertThat(sendAs(stranger, client.createStep("load", "a", Batches.formatRows(2, 1))))
                    .contains("ACCESS_DENIED");
            sendAs(owner, client.createStep("load", "a", Batches.formatRows(1, Batches.ROW_COUNT)));
            sendAs(owner, client.createStep("prepare", "a", ""));

            for (RawRequest request : List.of(
                    client.createStep("commit", "a", ""),
                    client.createStep("rollback", "a", ""),
                    client.createCancel("a"),
                    client.createSecondPhase("commit", "a"),
                    client.createSecondPhase("abort", "a"))) {
                assertThat(sendAs(stranger, request)).contains("ACCESS_DENIED");
            }
        }
        assertThat(client.sendStep(0, "commit", "a")).isEqualTo("OK");
        assertThat(client.readBatchIds()).containsExactly(1);
    }

    /// Returns the client of a new user with LOAD on the name `items`.
    private RawHttpClient createLoader(String namePrefix) {
        String user = namePrefix + "_" + client.database();
        cluster.getClient()
                .executeStatement(client.database(), "CREATE USER " + user + " IDENTIFIED BY 'long-enough-password'");
        cluster.getClient()
                .executeStatement(client.database(), "GRANT LOAD ON " + client.database() + ".items TO " + user);
        return new RawHttpClient(
                cluster.getNodes().get(1).getHttpUrl(),
                "Basic " + Base64.getEncoder().encodeToString((user + ":long-enough-password").getBytes(UTF_8)));
    }

    private static String sendAs(RawHttpClient user, RawRequest request) {
        return user.sendRequest(request, TestCluster.TIMEOUT).body();
    }

    @Test
    void answersTheStartUpRequestsOfConnectors() {
        JsonNode schema = client.sendRequest(0, RawRequest.ofGet("/api/" + client.database() + "/items/_schema"));

        assertThat(schema.at("/data/keysType").asText()).isEqualTo("DUP_KEYS");
        assertThat(schema.findValuesAsText("type")).containsExactly("INT", "INT", "DATE");
        assertThat(client.sendRequest(0, RawRequest.ofGet("/api/backends?is_alive=true"))
                        .findValuesAsText("http_port"))
                .containsExactlyInAnyOrderElementsOf(cluster.getNodes().stream()
                        .map(node -> String.valueOf(node.getHttpUrl().getPort()))
                        .toList());
        assertThat(client.sendRequest(0, RawRequest.ofGet("/api/bootstrap"))
                        .get("msg")
                        .asText())
                .isEqualTo("success");
        assertThat(cluster.queryRows(client.database(), "select current_version() as ver;")
                        .getFirst())
                .matches("\\d+\\.\\d+\\.\\d+.*");
    }
}
