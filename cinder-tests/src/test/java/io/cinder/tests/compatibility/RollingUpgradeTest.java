package io.cinder.tests.compatibility;

import static io.cinder.tests.compatibility.ArchivedContents.BATCH_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.bench.history.HistoryChecker;
import io.cinder.bench.history.HistoryFile;
import io.cinder.bench.verify.VerifiedCluster;
import io.cinder.bench.verify.Verifier;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.tests.harness.TestCluster;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.Waits;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/// Replaces the processes of a cluster of an earlier release while the clients of [Verifier] push, load files and
/// query. A prepared transaction spans each replacement.
@ParameterizedClass
@ValueSource(ints = {FeatureLevel.LEVEL_1, FeatureLevel.LEVEL_2})
@EnabledIfSystemProperty(
        named = "cinder.level1Release",
        matches = ".+",
        disabledReason = RollingUpgradeTest.DISABLED_REASON)
@EnabledIfSystemProperty(
        named = "cinder.level2Release",
        matches = ".+",
        disabledReason = RollingUpgradeTest.DISABLED_REASON)
class RollingUpgradeTest {
    static final String DISABLED_REASON = "The property must name the directory that bin/build-previous-release prints";

    private enum Release {
        PREVIOUS,
        CURRENT
    }

    private final int previousLevel;

    @AutoClose
    private final TestCluster cluster;

    private final LocalCluster localCluster;
    private final List<Runnable> steps = new ArrayList<>();
    private String database;
    private int batchCount;

    RollingUpgradeTest(int previousLevel) throws IOException {
        this.previousLevel = previousLevel;
        cluster = TestCluster.create(options -> options.nodeCount = ClusterArchive.NODE_COUNT);
        localCluster = cluster.getLocalCluster();
        if (previousLevel == FeatureLevel.LEVEL_1) {
            removeSha2Verifiers();
        }
    }

    /// The root password hash of release 0.1.0 has no SHA-2 verifier.
    private void removeSha2Verifiers() throws IOException {
        for (LocalProcess process : localCluster.getProcesses()) {
            Path configFile = process.getConfigFile();
            Files.writeString(configFile, Files.readString(configFile).replaceFirst("(?m)\\\\?:\\p{XDigit}{64}$", ""));
        }
    }

    @Test
    void upgradesRollsBackAndFinalizesUnderLoad(@TempDir Path temporaryDirectory) {
        List<LocalProcess> nodes = localCluster.getNodes();
        List<LocalProcess> coordinators = localCluster.getCoordinators();
        localCluster.getProcesses().forEach(process -> process.setClassPath(getClassPath(Release.PREVIOUS)));
        localCluster.start();
        database = cluster.createDatabase(ItemsTable.CREATE_TABLE);

        // Nodes come first here and last in the second upgrade, so that each release leads nodes of the other.
        addReplacements(List.of(nodes.getFirst()), Release.CURRENT);
        if (previousLevel == FeatureLevel.LEVEL_1) {
            steps.add(this::assertAnswersDependOnlyOnReleaseOfPlanner);
        }
        steps.add(this::assertEachReleaseRecognizesInsertOfOther);
        addReplacements(nodes.subList(1, 3), Release.CURRENT);
        steps.add(() -> assertFinalizeIsBlockedBy(localCluster.findLeader()));
        addReplacements(coordinators.subList(0, 2), Release.CURRENT);
        steps.add(() -> assertFinalizeIsBlockedBy(coordinators.getLast()));
        addReplacements(List.of(coordinators.getLast()), Release.CURRENT);

        addReplacements(coordinators, Release.PREVIOUS);
        addReplacements(nodes, Release.PREVIOUS);

        addReplacements(coordinators, Release.CURRENT);
        addReplacements(nodes.subList(0, 2), Release.CURRENT);
        steps.add(() -> assertFinalizeIsBlockedBy(nodes.getLast()));
        addReplacements(List.of(nodes.getLast()), Release.CURRENT);

        steps.add(this::finalizeUpgrade);
        steps.add(this::assertAllBatchesKeepLabelsAndKeys);
        steps.add(() -> assertThat(List.of(insertNote(0, 0), insertNote(0, 1)))
                .allMatch(response -> response.contains("Label Already Exists")));
        steps.add(() -> assertPreviousReleaseIsRefused(nodes.getLast()));
        steps.add(() -> assertPreviousReleaseIsRefused(coordinators.getLast()));

        Path history = temporaryDirectory.resolve("history.jsonl");
        new Verifier(VerifiedCluster.of(localCluster), 1, null, new PrintWriter(Writer.nullWriter()))
                .recordSteps(history, steps);
        assertThat(HistoryChecker.checkHistory(HistoryFile.readEvents(history)).getExamples())
                .isEmpty();
        assertThat(nodes).allSatisfy(RollingUpgradeTest::assertNoCorruptionWasLogged);
    }

    /// Repair would hide that one release cannot read the files of the other. A stopping node has closed its files.
    private static void assertNoCorruptionWasLogged(LocalProcess node) throws IOException {
        String runningLog = Files.readString(node.getLogFile()).replaceAll("(?s)Stopping node-.*?Starting node-", "");
        assertThat(runningLog.lines().filter(line -> line.contains("Corrupt data")))
                .isEmpty();
    }

    private void addReplacements(List<LocalProcess> processes, Release release) {
        for (LocalProcess process : processes) {
            var items = new ItemsTable(
                    cluster, database, Math.max(0, cluster.getNodes().indexOf(process)));
            steps.add(() -> {
                items.prepareBatch(batchCount);
                items.pushBatch(batchCount + 1);
                process.stop();
            });
            steps.add(() -> {
                startProcess(process, release);
                commitAndCheckBatches(items);
            });
        }
    }

    private void startProcess(LocalProcess process, Release release) {
        System.out.printf("Starting %s with release=%s%n", process, release);
        process.setClassPath(getClassPath(release));
        process.launch();
        localCluster.waitUntilReady();
        localCluster.waitUntilCaughtUp();
    }

    private void commitAndCheckBatches(ItemsTable items) {
        items.commitPreparedBatch(batchCount);
        items.assertRetryIsDuplicate(batchCount + 1);
        batchCount += 2;
        items.assertEveryReplicaHasBatches(batchCount);
        items.assertLookupFindsRow(batchCount * BATCH_ROW_COUNT - 1);
    }

    private void assertAnswersDependOnlyOnReleaseOfPlanner() {
        var currentNode = new ItemsTable(cluster, database, 0);
        var previousNode = new ItemsTable(cluster, database, 1);
        String castQuery = "SELECT CAST(volume * 4 AS CHAR), id FROM items WHERE id = 1";
        previousNode.assertEveryReplicaReturns(castQuery, List.of(List.of("5.0", "1")));
        currentNode.assertEveryReplicaReturns(castQuery, List.of(List.of("5", "1")));
        for (String condition : List.of(
                "CONCAT(volume * 4, '') = '5'",
                "STR_TO_DATE(CONCAT('202011', id), '%Y%m%d') IS NULL",
                "DATE_FORMAT(sold_on, IF(discount < 0, 'yyyy', 'MM')) = '2027'")) {
            currentNode.assertEveryReplicaReturns(
                    "SELECT COUNT(*) FROM items WHERE stock_change + 1 = 0 AND " + condition, List.of(List.of("1")));
        }
    }

    private void assertEachReleaseRecognizesInsertOfOther() {
        executeStatement("CREATE TABLE notes (id INT, note STRING)");
        for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
            assertThat(insertNote(nodeIndex, nodeIndex)).contains("Success");
            assertThat(insertNote(1 - nodeIndex, nodeIndex)).contains("Label Already Exists");
        }
    }

    private String insertNote(int nodeIndex, int labelIndex) {
        String sql = "INSERT INTO notes WITH LABEL note_%d VALUES (1, 19.99e0)".formatted(labelIndex);
        return cluster.sendRequest(nodeIndex, RawRequest.ofSql(database, sql)).body();
    }

    private void assertFinalizeIsBlockedBy(LocalProcess process) {
        assertThatThrownBy(() -> executeStatement("ALTER SYSTEM FINALIZE UPGRADE"))
                .hasMessageContainingAll("have not reported support", process.getName());
        if (previousLevel == FeatureLevel.LEVEL_1) {
            assertLevel2FeaturesAreRefused();
        } else {
            assertNumberedLabelLoadsAsInPreviousRelease();
        }
    }

    private void assertNumberedLabelLoadsAsInPreviousRelease() {
        String label = "gateway_" + UUID.randomUUID();
        var request = new RawRequest(
                "PUT",
                "/api/" + database + "/items/_stream_load",
                Map.of("label", label + "_1"),
                ByteBuffer.allocate(0));
        cluster.sendRequest(0, request).requireSuccess("The push");
        assertThat(cluster.getClient().getLabelState(database, label)).isEqualTo("VISIBLE");
    }

    private void assertLevel2FeaturesAreRefused() {
        var unlabelled =
                new RawRequest("PUT", "/api/" + database + "/items/_stream_load", Map.of(), ByteBuffer.allocate(0));
        assertThat(cluster.sendRequest(0, unlabelled).body()).contains("allow-unlabelled-loads-before-finalizing");
        // The native endpoint keeps the suffix, as a node of 0.1.0 does.
        String label = "job_0_items_" + UUID.randomUUID();
        cluster.sendRequest(0, RawRequest.ofPush(database, "items", label + "_1", ByteBuffer.allocate(0)));
        RawRequest retry =
                unlabelled.withHeader("label", label + "_2").withHeader("User-Agent", "Apache-HttpClient/4.5.13");
        assertThat(cluster.sendRequest(0, retry.withHeader("column_separator", ","))
                        .body())
                .contains("An earlier attempt loaded");
        assertThatThrownBy(this::useNewFeature).hasMessageContaining("needs featureLevel=2");
        assertThatThrownBy(
                        () -> executeStatement(
                                "LOAD LABEL strict (DATA INFILE ('file:///a.json') INTO TABLE items) PROPERTIES ('skip_unknown_keys' = 'false')"))
                .hasMessageContaining("needs featureLevel=2");
    }

    private void finalizeUpgrade() {
        var items = new ItemsTable(cluster, database, 0);
        items.prepareBatch(batchCount);
        executeStatement("ALTER SYSTEM FINALIZE UPGRADE");
        // A push could hide that finalizing changed which tablets a key lookup reads.
        IntStream.range((batchCount - 1) * BATCH_ROW_COUNT, batchCount * BATCH_ROW_COUNT)
                .forEach(items::assertLookupFindsRow);
        useNewFeature();
        items.pushBatch(batchCount + 1);
        commitAndCheckBatches(items);

        var sharedItems = new ItemsTable(cluster, cluster.createDatabase(ItemsTable.CREATE_TABLE), 0);
        sharedItems.pushBatch(0);
        sharedItems.assertLookupFindsRow(0);
    }

    private void assertAllBatchesKeepLabelsAndKeys() {
        var items = new ItemsTable(cluster, database, 0);
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            items.assertLookupFindsRow(batchIndex * BATCH_ROW_COUNT + batchIndex % BATCH_ROW_COUNT);
        }
        // The last batch was written after finalizing, so its rows can be outside the tablets of their buckets.
        IntStream.range((batchCount - 1) * BATCH_ROW_COUNT, batchCount * BATCH_ROW_COUNT)
                .forEach(items::assertLookupFindsRow);
        for (int pushedIndex = 1; pushedIndex < batchCount; pushedIndex += 2) {
            items.assertRetryIsDuplicate(pushedIndex);
            items.assertOtherPayloadConflicts(pushedIndex);
        }
        items.assertEveryReplicaHasBatches(batchCount);
    }

    private void assertPreviousReleaseIsRefused(LocalProcess process) {
        process.stop();
        process.setClassPath(getClassPath(Release.PREVIOUS));
        process.launch();
        Waits.waitUntil(process + " of the previous release exits", TestCluster.TIMEOUT, () -> !process.isRunning());
        assertThat(process.getLogFile()).content().contains("The cluster has featureLevel=" + FeatureLevel.SUPPORTED);
        startProcess(process, Release.CURRENT);
    }

    private String getClassPath(Release release) {
        return switch (release) {
            case PREVIOUS -> System.getProperty("cinder.level%dRelease".formatted(previousLevel)) + "/lib/*";
            case CURRENT -> System.getProperty("java.class.path");
        };
    }

    private void useNewFeature() {
        executeStatement("ALTER TABLE items SET ('allow_unlabelled_loads' = 'true')");
    }

    private void executeStatement(String sql) {
        cluster.sendRequest(0, RawRequest.ofSql(database, sql)).requireSuccess(sql);
    }
}
