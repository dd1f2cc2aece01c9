package io.cinder.simulation.workload;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.schema.Partitioning;
import io.cinder.load.file.FileLoadPlan;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.transaction.TransactionRequest;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.FileLoadStatus;
import io.cinder.protocol.fileload.ListFileLoads;
import io.cinder.protocol.fileload.SourceFile;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.user.UserAccount;
import io.cinder.server.NodeServices;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Loads payloads from files in many tiny splits, one job at a time, and submits a cancelled job again.
final class FileLoadClient {
    private static final Logger LOG = LoggerFactory.getLogger(FileLoadClient.class);

    /// Above the IDs of all pushed payloads.
    private static final long FIRST_PAYLOAD_ID = 1_000_000;

    private static final int MAX_ROW_COUNT = 120;
    private static final int READS_PER_DELAY = 20;
    private static final int MAX_READ_DELAY_MILLIS = 3_000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

    /// Longer than any run, so that no fault may cancel a job by delaying it.
    private static final Duration TIMEOUT = Duration.ofHours(1);

    /// A task fails for long enough only when its disk does.
    private static final Pattern EXPECTED_CANCELLATION = Pattern.compile("was dropped|does not exist|A task failed");

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private long nextPayloadId = FIRST_PAYLOAD_ID;

    FileLoadClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        cluster.getFileStore().setReadFault(this::delayRead);
    }

    /// Slow tasks run through changes of the leader and restarts of their replicas, and get second attempts.
    private void delayRead(SourceFile file) {
        if (file.uri().endsWith(".csv") && random.nextInt(READS_PER_DELAY) == 0) {
            String processName =
                    cluster.getSimulation().findRunningProcessName().orElseThrow();
            cluster.getNodes().stream()
                    .map(SimulatedNode::getProcess)
                    .filter(process -> process.getName().equals(processName))
                    .forEach(process -> process.blockCurrentThread(cluster.drawDuration(MAX_READ_DELAY_MILLIS)));
        }
    }

    /// Replaces all rows of `table`.
    CompletableFuture<?> overwriteTable(TableAdministrator.Table table) {
        List<Long> partitionKeys = table.partitioned()
                ? LongStream.range(0, Payload.DAY_COUNT)
                        .map(TimeUnit.DAYS::toMicros)
                        .boxed()
                        .toList()
                : List.of(Partitioning.DEFAULT_PARTITION_KEY);
        TableModel.Removal removal = table.model().startRemoval(_ -> true);
        return loadRandomPayload(table, new FileLoadSpec.Overwrite(partitionKeys, Long.MAX_VALUE))
                .thenRun(() -> table.model().finishRemoval(removal));
    }

    CompletableFuture<?> loadRandomPayload(TableAdministrator.Table table, FileLoadSpec.@Nullable Overwrite overwrite) {
        var payload = new Payload(nextPayloadId, 1 + random.nextInt(MAX_ROW_COUNT));
        nextPayloadId += 2;
        String directory = payload.id() + "/";
        int firstFileRowCount = random.nextInt(payload.rowCount());
        cluster.getFileStore().addFile(directory + "first.csv", payload.formatCsv(0, firstFileRowCount));
        cluster.getFileStore()
                .addFile(directory + "second.csv", payload.formatCsv(firstFileRowCount, payload.rowCount()));
        return cluster.callLeader(new ReadSnapshot(0, 0, List.of()))
                .thenCompose(snapshot -> requireNonNull(snapshot.catalog())
                        .findTable(table.id())
                        .map(descriptor -> new Job(descriptor, table.model(), payload, directory, overwrite).start())
                        .orElseGet(CompletableFuture::allOf));
    }

    /// Returns that of the last job with the label of `payload`.
    static CompletableFuture<TransactionRecord.Status> readJobStatus(
            SimulatedCluster cluster, DatabaseId databaseId, Payload payload) {
        return cluster.callLeader(new ListFileLoads(databaseId))
                .thenApply(response -> response.jobs().stream()
                        .map(FileLoadStatus::transaction)
                        .filter(transaction -> payload.getLabel().equals(transaction.label()))
                        .toList()
                        .getLast()
                        .status());
    }

    /// Returns an error that is retryable if a fault explains the cancellation.
    static CinderException describeCancellation(TransactionRecord.Aborted aborted) {
        boolean isExpected = EXPECTED_CANCELLATION.matcher(aborted.reason()).find();
        return new CinderException(
                isExpected ? ErrorCode.TRANSACTION_ABORTED : ErrorCode.INTERNAL_ERROR, aborted.reason());
    }

    private final class Job {
        private final TableDescriptor table;
        private final TableModel model;
        private final Payload payload;
        private final FileLoadPlan plan;
        private final FileLoadSpec.@Nullable Overwrite overwrite;
        private final CompletableFuture<Void> finalAnswer = new CompletableFuture<>();

        Job(
                TableDescriptor table,
                TableModel model,
                Payload payload,
                String directory,
                FileLoadSpec.@Nullable Overwrite overwrite) {
            this.overwrite = overwrite;
            this.table = table;
            this.model = model;
            this.payload = payload;
            this.plan = FileLoadPlan.create(
                    cluster.getFileStore(),
                    List.of(new FileLoadPlan.DataDescription(
                            List.of(directory), Map.of("columns", Payload.COLUMN_NAMES))),
                    table.definition(),
                    "append");
        }

        CompletableFuture<Void> start() {
            submit();
            return finalAnswer;
        }

        private void submit() {
            Optional<NodeServices> node =
                    cluster.drawElement(cluster.getNodes()).findServices();
            if (node.isEmpty()) {
                cluster.getClientScheduler().schedule(POLL_INTERVAL, this::submit);
                return;
            }
            var request = new TransactionRequest(
                    Workload.DATABASE,
                    table.getName(),
                    payload.getLabel(),
                    UserAccount.ROOT_NAME,
                    TIMEOUT,
                    LoadSource.FILE_LOAD);
            var spec = new FileLoadSpec(plan.inputOptions(), Map.of(), 0, random.nextInt(100, 1_000), overwrite);
            var submission = new SubmitFileLoad(
                    cluster.createRequestId(),
                    node.get().loader().transactions().createBegin(request, table.id()),
                    spec,
                    plan.files(),
                    plan.fingerprint());
            LOG.debug("Submitting the files of {}: table={}", payload, table.getName());
            model.recordAttempt(payload);
            // Some jobs are like those that a cluster has accepted before its upgrade was finalized.
            int featureLevel = random.nextInt(5) == 0 ? FeatureLevel.LEVEL_3 : FeatureLevel.SUPPORTED;
            CompletableFuture<?> submitted = CompletableFuture.allOf();
            for (Command<Empty> command : submission.createCommands(featureLevel, /* keepsFileOrder= */ false)) {
                submitted = submitted.thenCompose(_ -> cluster.callLeader(command));
            }
            Futures.addCallback(submitted, cluster.getClientScheduler(), _ -> pollStatus(), this::handleFailure);
        }

        private void pollStatus() {
            Futures.addCallback(
                    readJobStatus(cluster, table.databaseId(), payload),
                    cluster.getClientScheduler(),
                    status -> {
                        if (status instanceof TransactionRecord.Committed) {
                            LOG.debug("Loaded the files of {}", payload);
                            model.checkOutcome(payload, new PushOutcome.Loaded(/* commitIndex= */ 0));
                            finalAnswer.complete(null);
                        } else if (status instanceof TransactionRecord.Aborted aborted) {
                            handleFailure(describeCancellation(aborted));
                        } else {
                            cluster.getClientScheduler().schedule(POLL_INTERVAL, this::pollStatus);
                        }
                    },
                    Workload::failSimulation);
        }

        private void handleFailure(CinderException failure) {
            model.checkOutcome(payload, new PushOutcome.Failed(failure));
            if (failure.getCode().isRetryable()) {
                cluster.getClientScheduler().schedule(POLL_INTERVAL, this::submit);
            } else {
                finalAnswer.complete(null);
            }
        }
    }
}
