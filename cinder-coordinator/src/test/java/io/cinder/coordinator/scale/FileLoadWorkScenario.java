package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.fileload.AssignTablets;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.FileLoadStatus;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.fileload.InputFile;
import io.cinder.protocol.fileload.ListFileLoads;
import io.cinder.protocol.fileload.ListTabletInputs;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.fileload.StartFileTask;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.TransactionRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/// Runs file loads without rows on the 240 nodes of a [LargeCluster], and returns the leader's tasks that exceeded the
/// limits of the [TaskMeter]. Each split stands for one row.
public final class FileLoadWorkScenario implements Callable<List<String>> {
    private static final int SPLIT_COUNT = 12_000;
    private static final long FILE_BYTES = 125_000_000;
    private static final long RUN_BYTES = 40_000_000;
    private static final int SLOT_COUNT = 3;
    private static final Duration TASK_DURATION = Duration.ofSeconds(2);

    private final TaskMeter meter = new TaskMeter();
    private final LargeCluster cluster = new LargeCluster(meter, InMemoryStore::new);
    private final Multiset<Integer> startedSplitIndexes = HashMultiset.create();
    private final Multiset<TabletId> runTabletIds = HashMultiset.create();
    private int localRunCount;

    @Override
    public List<String> call() {
        cluster.nodes.forEach(node -> node.setTaskRunner(SLOT_COUNT, start -> runTask(node, start)));
        meter.measurePhase("file load", this::loadSharedTablets);
        meter.measurePhase("shuffled file load", this::loadBuckets);
        meter.measurePhase("file load on full disks", this::loadWhileDisksFill);
        cluster.nodes.forEach(node -> node.usableBytes = EmptyNode.CAPACITY_BYTES / 2);
        meter.measurePhase("a million splits", this::cancelLargestLoad);
        return meter.listViolations();
    }

    /// The table has only 8 buckets, and the leader changes in the middle.
    private void loadSharedTablets() {
        TableDescriptor table = submitJob("shared", 8, /* hasSharedTablets= */ true, 2 * SPLIT_COUNT, FILE_BYTES);
        cluster.waitUntil(1, () -> readJob(table).progress().completedSplitCount() > SPLIT_COUNT / 2);
        cluster.startTerm();
        awaitCommit(table, SPLIT_COUNT);

        assertThat(startedSplitIndexes).hasSize(SPLIT_COUNT);
        assertThat(runTabletIds.elementSet()).hasSize(LargeCluster.NODE_COUNT);
        assertThat(runTabletIds.entrySet())
                .allMatch(tablet -> tablet.getCount() < 1.2 * SPLIT_COUNT / LargeCluster.NODE_COUNT);
        assertThat(localRunCount).isGreaterThan(SPLIT_COUNT * 3 / 4);
    }

    /// Most disks pass the limit of placement, and those of three racks also refuse file loads.
    private void loadWhileDisksFill() {
        runTabletIds.clear();
        int splitCount = SPLIT_COUNT / 2;
        TableDescriptor table =
                submitJob("filling", LargeCluster.NODE_COUNT, /* hasSharedTablets= */ true, 2 * splitCount, FILE_BYTES);
        cluster.waitUntil(1, () -> readJob(table).progress().completedSplitCount() > 0);
        for (int index = 0; index < LargeCluster.NODE_COUNT - 20; index++) {
            cluster.nodes.get(index).usableBytes =
                    index % LargeCluster.RACK_COUNT < 3 ? 1L << 30 : EmptyNode.CAPACITY_BYTES / 25;
        }
        awaitCommit(table, splitCount);

        assertThat(runTabletIds.entrySet())
                .allMatch(tablet -> tablet.getCount() < 2 * splitCount / LargeCluster.NODE_COUNT);
    }

    private void loadBuckets() {
        awaitCommit(
                submitJob(
                        "bucketed",
                        LargeCluster.NODE_COUNT,
                        /* hasSharedTablets= */ false,
                        2 * SPLIT_COUNT,
                        FILE_BYTES),
                SPLIT_COUNT);
    }

    private void cancelLargestLoad() {
        TableDescriptor table = submitJob("largest", LargeCluster.NODE_COUNT, /* hasSharedTablets= */ true, 1, 0);
        cluster.waitUntil(1, () -> readJob(table).progress().completedSplitCount() > 1_000);
        assertThat(readJob(table).progress().splitCount()).isEqualTo(SubmitFileLoad.MAX_SPLIT_COUNT);
        cluster.call(new AbortTransaction(readJob(table).transaction().id(), "Cancelled"));
        cluster.advanceSeconds(5);
    }

    /// @param fileBytes 0 for a file with the highest number of splits
    private TableDescriptor submitJob(
            String tableName, int bucketCount, boolean hasSharedTablets, int fileCount, long fileBytes) {
        TableDefinition definition = LargeTable.defineTable(tableName, bucketCount);
        Map<String, String> properties =
                Map.of(TableDefinition.SHARED_TABLETS_PROPERTY, String.valueOf(hasSharedTablets));
        cluster.call(new CreateTable(
                cluster.createRequestId(),
                LargeCluster.DATABASE,
                new TableDefinition(tableName, definition.schema(), 3, properties),
                false));
        TableDescriptor table =
                cluster.call(new ReadSnapshot(0, 0, List.of())).catalog().getTable(LargeCluster.DATABASE, tableName);
        long splitBytes = 128 << 20;
        long sizeBytes = fileBytes == 0 ? splitBytes * SubmitFileLoad.MAX_SPLIT_COUNT : fileBytes;
        List<InputFile> files = IntStream.range(0, fileCount)
                .mapToObj(index ->
                        new InputFile(new SourceFile("s3://exports/" + index + ".csv", sizeBytes, "etag"), 0, true))
                .toList();
        UUID requestId = cluster.createRequestId();
        var begin = new BeginTransaction(
                cluster.nodes.getFirst().incarnation,
                requestId.getLeastSignificantBits(),
                table.id(),
                new Label(tableName),
                "root",
                Duration.ofHours(1),
                LoadSource.FILE_LOAD);
        var spec = new FileLoadSpec(List.of(Map.of()), Map.of(), 0, splitBytes, null);
        new SubmitFileLoad(requestId, begin, spec, files, Fingerprint.NONE)
                .createCommands(FeatureLevel.SUPPORTED, /* keepsFileOrder= */ false)
                .forEach(cluster::call);
        return table;
    }

    private void awaitCommit(TableDescriptor table, int rowCount) {
        cluster.waitUntil(1, () -> !(readJob(table).transaction().status() instanceof TransactionRecord.Running));
        assertThat(readJob(table).transaction().status()).isInstanceOf(TransactionRecord.Committed.class);
        assertThat(readJob(table).progress().counters().loadedRowCount()).isEqualTo(rowCount);
    }

    private FileLoadStatus readJob(TableDescriptor table) {
        return cluster.call(new ListFileLoads(table.databaseId())).jobs().getLast();
    }

    private CompletableFuture<FileTaskResult> runTask(EmptyNode node, StartFileTask start) {
        if (start.task() instanceof FileTask.AssembleParts assembly) {
            List<CompletableFuture<TabletManifest>> manifests = assembly.parts().stream()
                    .map(part -> assemblePart(node, assembly, part))
                    .toList();
            return Futures.allOf(manifests)
                    .thenApply(_ -> new FileTaskResult.TabletsMerged(
                            manifests.stream().map(CompletableFuture::resultNow).toList()));
        }
        var split = (FileTask.LoadSplit) start.task();
        int splitIndex = split.attempt().splitIndex();
        startedSplitIndexes.add(splitIndex);
        boolean isRun = split.table().schema().hasSharedTablets();
        var request = new AssignTablets(
                split.transactionId(),
                splitIndex,
                node.incarnation.nodeId(),
                List.of(new AssignTablets.PartitionRows(0, RUN_BYTES, isRun, null)));
        return Futures.completeAfter(node.process.getEnvironment().scheduler(), TASK_DURATION)
                .thenCompose(_ -> node.client.call(request, LargeCluster.TIMEOUT))
                .thenApply(response -> createResult(
                        node, start.taskId(), split, response.destinations().getFirst()));
    }

    private FileTaskResult createResult(
            EmptyNode node, long attemptId, FileTask.LoadSplit split, AssignTablets.Destination destination) {
        List<NodeIncarnation> replicas =
                destination.replicas().stream().map(NodeDescriptor::incarnation).toList();
        boolean isRun = !replicas.isEmpty();
        runTabletIds.add(destination.tabletId());
        localRunCount += replicas.contains(node.incarnation) ? 1 : 0;
        return new FileTaskResult.SplitLoaded(
                attemptId,
                isRun ? List.of() : List.of(node.incarnation, split.backupNode().incarnation()),
                List.of(),
                split.split().startOffset(),
                split.split().endOffset(),
                1,
                new LoadCounters(1, 0, 0, split.split().getSizeBytes()),
                null,
                null,
                List.of(),
                List.of(new FileTaskResult.TabletOutput(
                        0, destination.tabletId(), isRun ? 1 : 0, replicas, isRun ? 0 : RUN_BYTES)));
    }

    private CompletableFuture<TabletManifest> assemblePart(
            EmptyNode node, FileTask.AssembleParts task, FileTask.Part part) {
        boolean isShared = task.schema().hasSharedTablets();
        return countInputs(node, task, part.inputTabletId(), 0).thenApply(inputCount -> {
            return new TabletManifest(
                    part.bucket().tabletId(),
                    1,
                    isShared ? inputCount : inputCount / task.schema().bucketCount());
        });
    }

    private CompletableFuture<Integer> countInputs(
            EmptyNode node, FileTask.AssembleParts task, TabletId tabletId, int firstSplitIndex) {
        var request = new ListTabletInputs(task.transactionId(), task.revision(), tabletId, firstSplitIndex);
        return node.client
                .call(request, LargeCluster.TIMEOUT)
                .thenCompose(page -> page.hasMore()
                        ? countInputs(
                                        node,
                                        task,
                                        tabletId,
                                        page.inputs().getLast().splitIndex() + 1)
                                .thenApply(count -> count + page.inputs().size())
                        : CompletableFuture.completedFuture(page.inputs().size()));
    }
}
