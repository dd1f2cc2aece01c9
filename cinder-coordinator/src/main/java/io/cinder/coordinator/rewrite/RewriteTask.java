package io.cinder.coordinator.rewrite;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.coordinator.catalog.BucketSetState;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.RewrittenRange;
import io.cinder.protocol.rewrite.PollRewrite;
import io.cinder.protocol.rewrite.Rewrite;
import io.cinder.protocol.rewrite.StartRewrite;
import io.cinder.protocol.rpc.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The leader's side of the rewrite of one range, with its attempts on the source's replicas. Confined to the event
/// loop.
final class RewriteTask {
    private static final Logger LOG = LoggerFactory.getLogger(RewriteTask.class);
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

    /// A step takes a fraction of a second, or as long as the timeout of a prepare.
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

    private static final class Attempt {
        final long id;
        final NodeRecord node;
        boolean isStarted;
        boolean isWritten;
        boolean hasOpenRequest;
        long stepCount;
        long lastStepNanos;
        long lastResponseNanos;
        long nextPollNanos;

        Attempt(long id, NodeRecord node, long nowNanos) {
            this.id = id;
            this.node = node;
            lastStepNanos = nowNanos;
            lastResponseNanos = nowNanos;
            nextPollNanos = nowNanos;
        }
    }

    private final RewritePlanner.Context context;
    private final Scheduler scheduler;
    private final BucketSetState set;
    private final TabletState source;
    private final Rewrite rewrite;
    private final long sizeBytes;
    private final Multiset<NodeId> failedNodeIds = HashMultiset.create();
    private @Nullable Attempt attempt;
    private boolean hasPermanentError;

    /// @param sizeBytes an estimate of its input
    RewriteTask(
            RewritePlanner.Context context, BucketSetState set, RewrittenRange range, long logIndex, long sizeBytes) {
        this.context = context;
        this.scheduler = context.term().environment().scheduler();
        this.set = set;
        this.source = set.getOwner().getTablets().get(range.sourceIndex());
        this.rewrite = new Rewrite(source.getId(), set.getTablets().getFirst().getId(), range, logIndex);
        this.sizeBytes = sizeBytes;
    }

    static boolean hasLiveReplica(RewritePlanner.Context context, TabletState tablet) {
        return streamLiveNodes(context, tablet).findAny().isPresent();
    }

    static boolean hasIdleReplica(RewritePlanner.Context context, TabletState tablet) {
        return streamLiveNodes(context, tablet)
                .anyMatch(node -> !context.busyNodeIds().contains(node.getId()));
    }

    TabletState getSource() {
        return source;
    }

    RewrittenRange getRange() {
        return rewrite.range();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    boolean isCommitted() {
        return set.getVersion() >= getRange().getEndVersion()
                && source.getRewrittenVersion() >= getRange().lastVersion();
    }

    /// Returns whether another commit has taken its versions of the source or of the set.
    boolean isSuperseded() {
        return set.getVersion() > getRange().baseVersion()
                || source.getRewrittenVersion() >= getRange().firstVersion();
    }

    boolean hasFailedPermanently() {
        return hasPermanentError
                || failedNodeIds.size() >= MAX_ATTEMPT_COUNT
                || (attempt == null && !hasLiveReplica(context, source));
    }

    /// Starts an attempt unless one is running or no replica is idle.
    ///
    /// @param onChange runs when the task can take its next step
    void tryStart(Runnable onChange) {
        if (attempt != null || hasFailedPermanently()) {
            return;
        }
        List<NodeRecord> candidates =
                new ArrayList<>(streamLiveNodes(context, source).toList());
        Collections.shuffle(candidates, context.term().environment().random());
        int minFailureCount = candidates.stream()
                .mapToInt(node -> failedNodeIds.count(node.getId()))
                .min()
                .orElse(0);
        candidates.stream()
                .filter(node -> failedNodeIds.count(node.getId()) == minFailureCount
                        && !context.busyNodeIds().contains(node.getId()))
                .findFirst()
                .ifPresent(node -> startAttempt(node, onChange));
    }

    /// Renews the lease of the running attempt when that is due.
    void poll(boolean mayCommit, Runnable onChange) {
        Attempt polled = attempt;
        long nowNanos = scheduler.getNanoTime();
        if (polled == null
                || !polled.isStarted
                || polled.hasOpenRequest
                || (!mayCommit && nowNanos - polled.nextPollNanos < 0)) {
            return;
        }
        polled.nextPollNanos = nowNanos + PollRewrite.MAX_WAIT.toNanos();
        sendRequest(polled, new PollRewrite(polled.id, mayCommit), response -> {
            recordProgress(polled, response);
            if (isCommitted()) {
                onChange.run();
            }
        });
    }

    /// Forgets the running attempt, which ends with its lease.
    void release() {
        if (attempt != null && !attempt.isWritten) {
            context.busyNodeIds().remove(attempt.node.getId());
        }
        attempt = null;
    }

    private static Stream<NodeRecord> streamLiveNodes(RewritePlanner.Context context, TabletState tablet) {
        return tablet.getPlacement().getCurrentNodeIds().stream()
                .map(context.nodes()::getNode)
                .filter(NodeRecord::isAlive);
    }

    private void startAttempt(NodeRecord node, Runnable onChange) {
        var started = new Attempt(context.term().environment().random().nextLong(), node, scheduler.getNanoTime());
        attempt = started;
        context.busyNodeIds().add(node.getId());
        var request = new StartRewrite(
                started.id,
                rewrite,
                source.getTableDescriptor(),
                set.getPartition().toDescriptor());
        sendRequest(started, request, _ -> {
            started.isStarted = true;
            onChange.run();
        });
    }

    private void recordProgress(Attempt polled, PollRewrite.Response response) {
        long nowNanos = scheduler.getNanoTime();
        if (response.isWritten() && !polled.isWritten) {
            polled.isWritten = true;
            context.busyNodeIds().remove(polled.node.getId());
        }
        // A written task has only requests with timeouts left.
        if (response.stepCount() > polled.stepCount || polled.isWritten) {
            polled.stepCount = response.stepCount();
            polled.lastStepNanos = nowNanos;
        } else if (nowNanos - polled.lastStepNanos > STALL_TIMEOUT.toNanos()) {
            failAttempt(polled, new CinderException(ErrorCode.TIMEOUT, "It has made no progress for " + STALL_TIMEOUT));
        }
    }

    private <R> void sendRequest(Attempt receiver, Request<R> request, Consumer<R> onResponse) {
        receiver.hasOpenRequest = true;
        Futures.addCallback(
                context.term().rpc().call(receiver.node.descriptor().address(), request, REQUEST_TIMEOUT),
                scheduler,
                response -> {
                    receiver.hasOpenRequest = false;
                    receiver.lastResponseNanos = scheduler.getNanoTime();
                    if (receiver.equals(attempt)) {
                        onResponse.accept(response);
                    }
                },
                failure -> {
                    receiver.hasOpenRequest = false;
                    // A node reports a failed task with one of two codes, so any other may be a lost message.
                    boolean mayBeRunning = receiver.isStarted
                            && failure.getCode() != ErrorCode.TRANSACTION_ABORTED
                            && failure.getCode() != ErrorCode.LIMIT_EXCEEDED
                            && scheduler.getNanoTime() - receiver.lastResponseNanos < PollRewrite.LEASE.toNanos();
                    if (receiver.equals(attempt) && !mayBeRunning) {
                        failAttempt(receiver, failure);
                    }
                });
    }

    private void failAttempt(Attempt failed, CinderException failure) {
        LOG.info(
                "The rewrite of tabletId={} failed on nodeId={}: {}",
                source.getId(),
                failed.node.getId(),
                failure.getMessage());
        failedNodeIds.add(failed.node.getId());
        hasPermanentError |= failure.getCode() == ErrorCode.LIMIT_EXCEEDED;
        release();
    }
}
