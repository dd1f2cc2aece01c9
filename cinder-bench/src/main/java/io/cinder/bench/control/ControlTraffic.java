package io.cinder.bench.control;

import io.cinder.bench.workload.RequestSample;
import io.cinder.bench.workload.RequestSamples;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.Label;
import io.cinder.tools.support.TaskGroup;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/// Labelled commits and query snapshots from all nodes of a [NodeFleet] in turn. Every call blocks.
public final class ControlTraffic {
    /// Enough to fill the log entries that the leader has in flight.
    private static final int MAX_IN_FLIGHT_COUNT = 4_000;

    private final NodeFleet fleet;
    private final List<LoadTarget> targets;
    private final AtomicLong labelCount = new AtomicLong();
    private final Queue<SampledLabel> sampledLabels = new ConcurrentLinkedQueue<>();

    public record Samples(RequestSamples loads, RequestSamples snapshots) {}

    public ControlTraffic(NodeFleet fleet, int tableCount, int bucketCount, int latePartitionCount, int replicaCount) {
        this.fleet = fleet;
        targets = new CatalogBuilder(fleet, bucketCount, latePartitionCount).createTables(tableCount, replicaCount);
    }

    /// Runs loads and snapshots at fixed rates for as long as `action` runs.
    public Samples runDuring(double loadsPerSecond, double snapshotsPerSecond, Runnable action) {
        var running = new AtomicBoolean(true);
        Queue<RequestSample> loads = new ConcurrentLinkedQueue<>();
        Queue<RequestSample> snapshots = new ConcurrentLinkedQueue<>();
        try (var streams = new TaskGroup()) {
            streams.startTask(() -> runAtRate(loadsPerSecond, running, this::commitLoad, loads));
            streams.startTask(
                    () -> runAtRate(snapshotsPerSecond, running, node -> node.readSnapshot(drawTarget()), snapshots));
            try {
                action.run();
            } finally {
                running.set(false);
            }
        }
        return new Samples(new RequestSamples(List.copyOf(loads)), new RequestSamples(List.copyOf(snapshots)));
    }

    /// Commits as fast as the coordinators allow, and returns the loads per second.
    public double runAtSaturation(Duration duration) {
        long startNanos = System.nanoTime();
        long loadCount = sendRequests(
                _ -> System.nanoTime() - startNanos < duration.toNanos(),
                index -> fleet.callNode(index, this::commitLoad));
        return loadCount / Waits.getSecondsSince(startNanos);
    }

    public List<SampledLabel> copySampledLabels() {
        return List.copyOf(sampledLabels);
    }

    /// Retries `labels`, and counts those that do not get their original transaction.
    public long countForgottenLabels(List<SampledLabel> labels) {
        var forgottenCount = new AtomicLong();
        var _ = sendRequests(
                index -> index < labels.size(),
                index -> fleet.callNode(index, labels.get((int) index)::checkDeduplication)
                        .thenAccept(deduplicated -> forgottenCount.addAndGet(deduplicated ? 0 : 1)));
        return forgottenCount.get();
    }

    private CompletableFuture<Void> commitLoad(LightweightNode node) {
        long number = labelCount.getAndIncrement();
        Label label = LoadTarget.createLabel(number);
        LoadTarget target = drawTarget();
        return node.commitLoad(target, label).thenAccept(transactionId -> {
            if (number % SampledLabel.INTERVAL == 0) {
                sampledLabels.add(new SampledLabel(target.tableId(), label, transactionId));
            }
        });
    }

    /// The index is log-uniform, so a few tables are far busier than the rest.
    private LoadTarget drawTarget() {
        return targets.get(
                (int) Math.pow(targets.size() + 1, ThreadLocalRandom.current().nextDouble()) - 1);
    }

    private <T> void runAtRate(
            double requestsPerSecond,
            AtomicBoolean running,
            Function<LightweightNode, CompletableFuture<T>> request,
            Queue<RequestSample> samples) {
        long startNanos = System.nanoTime();
        var _ = sendRequests(_ -> requestsPerSecond > 0 && running.get(), index -> {
            long scheduledNanos = startNanos + (long) (index * 1e9 / requestsPerSecond);
            Waits.sleepUntil(scheduledNanos);
            return fleet.callNode(index, request)
                    .thenRun(() -> samples.add(RequestSample.ofInterval(scheduledNanos, System.nanoTime())));
        });
    }

    /// Returns the number of requests once all have ended, or throws a failure of one.
    private static long sendRequests(LongPredicate shouldContinue, LongFunction<CompletableFuture<?>> sendRequest) {
        var permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
        Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
        long count = 0;
        while (failures.isEmpty() && shouldContinue.test(count)) {
            permits.acquireUninterruptibly();
            var _ = sendRequest.apply(count++).whenComplete((_, failure) -> {
                if (failure != null) {
                    failures.add(failure);
                }
                permits.release();
            });
        }
        permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
        if (!failures.isEmpty()) {
            throw CinderException.from(failures.remove());
        }
        return count;
    }
}
