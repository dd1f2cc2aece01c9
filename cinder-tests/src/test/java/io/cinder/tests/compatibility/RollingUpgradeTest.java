package io.cinder.tests.compatibility;

import static io.cinder.tests.compatibility.ArchivedContents.BATCH_ROW_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Replaces the processes of a cluster of the previous release while the clients of [Verifier] push, load files and
/// query. A prepared transaction spans each replacement.
@EnabledIfSystemProperty(
        named = PreviousRelease.DIRECTORY_PROPERTY,
        matches = ".+",
        disabledReason = "The property must name the directory that bin/build-previous-release prints")
class RollingUpgradeTest {
    private enum Release {
        PREVIOUS,
        CURRENT
    }

    @AutoClose
    private final TestCluster cluster;

    private final LocalCluster localCluster;
    private final List<Runnable> steps = new ArrayList<>();
    private String database;
    private int batchCount;

    RollingUpgradeTest(@TempDir Path agentDirectory) throws IOException {
        Set<String> agentOptions = FormatAgent.createJvmOptions(PreviousRelease.SCHEMA_FILE, agentDirectory);
        cluster = TestCluster.create(options -> {
            options.nodeCount = ClusterArchive.NODE_COUNT;
            options.jvmOptions.addAll(agentOptions);
        });
        localCluster = cluster.getLocalCluster();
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
        steps.add(this::assertEachReleaseRecognizesInsertOfOther);
        steps.add(this::assertFloatingPointLoadsOfPreviousReleaseKeepTheirMeaning);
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

        steps.add(() -> PreviousRelease.assertNoUnreleasedFormatWasEncoded(localCluster));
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

    private void assertEachReleaseRecognizesInsertOfOther() {
        executeStatement("CREATE TABLE notes (id INT, note STRING)");
        for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
            assertThat(insertNote(nodeIndex, nodeIndex)).contains("Success");
            assertThat(insertNote(1 - nodeIndex, nodeIndex)).contains("Label Already Exists");
        }
    }

    /// Only the first node has the current release.
    private void assertFloatingPointLoadsOfPreviousReleaseKeepTheirMeaning() {
        executeStatement("CREATE TABLE operands (id BIGINT, large DOUBLE, one INT) DISTRIBUTED BY HASH (id) BUCKETS 1");
        executeStatement("CREATE TABLE results (id BIGINT)");
        executeStatement("INSERT INTO operands VALUES (1152921504606846980, 1152921504606846976, 1)");
        for (String value : List.of("id - large", "ROUND((id - large) / one)", "ROUND(MIN(id - large) / MAX(one))")) {
            RawRequest insert =
                    RawRequest.ofSql(database, "INSERT INTO results SELECT %s FROM operands".formatted(value));
            for (int replicaNumber = 0; replicaNumber < 3; replicaNumber++) {
                assertThat(cluster.sendRequest(1, insert.withReplica(replicaNumber))
                                .body())
                        .contains("too few digits");
            }
        }
        RawRequest push = RawRequest.ofPush(database, "results", "root", UTF_8.encode("4\n"))
                .withHeader("columns", "x, id = sqrt(x)");
        assertThat(cluster.sendRequest(1, push).body()).contains("Success");
        assertThat(cluster.sendRequest(0, push).body()).contains("Label Already Exists");
    }

    private String insertNote(int nodeIndex, int labelIndex) {
        String sql = "INSERT INTO notes WITH LABEL note_%d VALUES (1, 19.99e0)".formatted(labelIndex);
        return cluster.sendRequest(nodeIndex, RawRequest.ofSql(database, sql)).body();
    }

    private void assertFinalizeIsBlockedBy(LocalProcess process) {
        assertThatThrownBy(() -> executeStatement("ALTER SYSTEM FINALIZE UPGRADE"))
                .hasMessageContainingAll("have not reported support", process.getName());
    }

    private void finalizeUpgrade() {
        var items = new ItemsTable(cluster, database, 0);
        items.prepareBatch(batchCount);
        executeStatement("ALTER SYSTEM FINALIZE UPGRADE");
        // A push could hide that finalizing changed which tablets a key lookup reads.
        IntStream.range((batchCount - 1) * BATCH_ROW_COUNT, batchCount * BATCH_ROW_COUNT)
                .forEach(items::assertLookupFindsRow);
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
            case PREVIOUS -> PreviousRelease.getClassPath();
            case CURRENT -> System.getProperty("java.class.path");
        };
    }

    private void executeStatement(String sql) {
        cluster.sendRequest(0, RawRequest.ofSql(database, sql)).requireSuccess(sql);
    }
}
