package io.cinder.storage.staging;

import com.google.common.collect.EvictingQueue;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.fileload.CopyRun;
import io.cinder.protocol.fileload.ReadRun;
import io.cinder.protocol.fileload.RunId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.node.NodeContext;
import io.cinder.storage.repair.PeerClient;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.store.StorageDisk;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Copies the runs that this node has missed from their holders: while the job's splits still run, and at the latest
/// when it collects the runs of a tablet. It belongs to the event loop.
public final class RunCollector {
    private static final Logger LOG = LoggerFactory.getLogger(RunCollector.class);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

    /// Each copy waits for one range at a time, and buffers 2 MiB.
    private static final int MAX_EARLY_COPY_COUNT = 4;

    /// Those are 100 GB of runs or more.
    private static final int MAX_QUEUED_COUNT = 10_000;

    record Run(RunId id, List<NodeIncarnation> holders) {}

    private final NodeContext context;
    private final PeerClient peers;
    private final RunStore store;
    private final ReplicaStore replicas;
    private final Queue<CopyRun> queuedCopies = EvictingQueue.create(MAX_QUEUED_COUNT);

    /// The futures also complete normally if a copy fails.
    private final Map<RunId, CompletableFuture<Void>> earlyCopies = new HashMap<>();

    private final Counter copiedBytes;

    public RunCollector(
            NodeContext context, PeerClient peers, RunStore store, ReplicaStore replicas, PrometheusRegistry registry) {
        this.context = context;
        this.peers = peers;
        this.store = store;
        this.replicas = replicas;
        copiedBytes = Counter.builder()
                .name("cinder_storage_copied_run_bytes_total")
                .help("Bytes of file loads that this node missed and copied from a peer, by the step of the job")
                .labelNames("step")
                .register(registry);
    }

    /// Copies a run before [#collectRuns] needs it.
    public void queueCopy(CopyRun request) {
        queuedCopies.add(request);
        startEarlyCopies();
    }

    /// Returns the segments on `disk`, in the order of `runs`.
    CompletableFuture<List<TabletMerge.Output>> collectRuns(
            TransactionId transactionId, List<Run> runs, StorageDisk disk, BooleanSupplier isCancelled) {
        CompletableFuture<?> copied = CompletableFuture.allOf();
        for (Run run : runs) {
            if (store.findRun(transactionId, run.id(), disk).isEmpty()) {
                copied = copied.thenCompose(_ -> {
                            queuedCopies.removeIf(request -> request.runId().equals(run.id()));
                            return earlyCopies.getOrDefault(run.id(), CompletableFuture.allOf());
                        })
                        .thenCompose(_ -> new Copy(transactionId, run, isCancelled, "assembly").start(disk));
            }
        }
        return copied.thenApply(_ -> runs.stream()
                .map(run -> store.findRun(transactionId, run.id(), disk)
                        .orElseThrow(() -> new CinderException(
                                ErrorCode.DISK_FAILURE, "The copy of %s was lost".formatted(run.id()))))
                .toList());
    }

    private void startEarlyCopies() {
        while (earlyCopies.size() < MAX_EARLY_COPY_COUNT && !queuedCopies.isEmpty()) {
            CopyRun request = queuedCopies.remove();
            RunId runId = request.runId();
            var ended = new CompletableFuture<Void>();
            if (earlyCopies.putIfAbsent(runId, ended) != null) {
                continue;
            }
            Runnable finishCopy = () -> {
                earlyCopies.remove(runId);
                ended.complete(null);
                context.environment().scheduler().execute(this::startEarlyCopies);
            };
            var copy = new Copy(request.transactionId(), new Run(runId, request.holders()), () -> false, "splits");
            Futures.addCallback(
                    CompletableFuture.allOf().thenCompose(_ -> copy.start(replicas.selectDisk(runId.tabletId()))),
                    context.environment().scheduler(),
                    _ -> finishCopy.run(),
                    failure -> {
                        LOG.debug("Cannot copy {} before the last step of its job: {}", runId, failure.getMessage());
                        finishCopy.run();
                    });
        }
    }

    private final class Copy {
        private final TransactionId transactionId;
        private final Run run;
        private final BooleanSupplier isCancelled;
        private final CounterDataPoint stepBytes;

        Copy(TransactionId transactionId, Run run, BooleanSupplier isCancelled, String step) {
            this.stepBytes = copiedBytes.labelValues(step);
            this.transactionId = transactionId;
            this.run = run;
            this.isCancelled = isCancelled;
        }

        /// Does nothing if `disk` has the run.
        CompletableFuture<Void> start(StorageDisk disk) {
            if (store.findRun(transactionId, run.id(), disk).isPresent()) {
                return CompletableFuture.allOf();
            }
            List<NodeIncarnation> holders = new ArrayList<>(run.holders());
            Collections.shuffle(holders, context.environment().random());
            holders.sort(Comparator.comparing(holder -> context.peerHealth().getStatus(holder.nodeId())));
            return copyFromNextHolder(holders.iterator(), null);
        }

        /// @param otherFailure the last failure that does not show that a holder has lost the run
        private CompletableFuture<Void> copyFromNextHolder(
                Iterator<NodeIncarnation> holders, @Nullable CinderException otherFailure) {
            if (!holders.hasNext()) {
                return CompletableFuture.failedFuture(
                        otherFailure != null
                                ? otherFailure
                                : new SegmentsLostException(run.id().attemptId(), run.id()));
            }
            RunStore.RunWriter writer = store.resumeWriter(transactionId, run.id());
            boolean isResumed = writer.getNextOffset() > 0;
            return copyRanges(writer, holders.next().nodeId())
                    .whenComplete((_, _) -> writer.close())
                    .exceptionallyCompose(thrown -> {
                        CinderException failure = CinderException.from(thrown);
                        // The damage may be in the ranges from before, which did not come from this holder.
                        boolean isLost = failure.getCode() == ErrorCode.CORRUPT_DATA && !isResumed;
                        return copyFromNextHolder(holders, isLost ? otherFailure : failure);
                    });
        }

        private CompletableFuture<Void> copyRanges(RunStore.RunWriter writer, NodeId holderId) {
            if (isCancelled.getAsBoolean()) {
                return CompletableFuture.failedFuture(
                        new CinderException(ErrorCode.TIMEOUT, "The run is no longer needed"));
            }
            return peers.callPeer(holderId, new ReadRun(transactionId, run.id(), writer.getNextOffset()), READ_TIMEOUT)
                    .thenCompose(range -> {
                        stepBytes.inc(range.bytes().remaining());
                        return writer.writeRange(range)
                                .thenCompose(
                                        _ -> range.isLast() ? CompletableFuture.allOf() : copyRanges(writer, holderId));
                    });
        }
    }
}
