package io.cinder.protocol.coordinator;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Holds the newest log position that a process has seen, and refuses leaders that lack it. Confined to the event loop.
///
/// A majority of coordinators that restarts on old disks cannot detect that by itself.
public final class LogPositionTracker {
    /// Sends a request to one particular leader.
    interface LeaderChannel extends Function<VerifyLogPosition, CompletableFuture<VerifyLogPosition.Response>> {}

    /// A node with a hanging disk must still answer the statements that remove it.
    private static final Duration MAX_STORE_DELAY = Duration.ofSeconds(1);

    private final Scheduler scheduler;
    private final CompletableFuture<CinderException> refusal = new CompletableFuture<>();
    private @Nullable CommittedPosition position;
    private @Nullable UUID registeredClusterId;
    private Supplier<CompletableFuture<Void>> positionWriter = CompletableFuture::allOf;
    private boolean hasWriter;

    LogPositionTracker(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /// Continues from the position of an earlier run. Must precede the first request.
    ///
    /// @param writer stores the current position
    public void restorePosition(@Nullable CommittedPosition stored, Supplier<CompletableFuture<Void>> writer) {
        position = stored;
        positionWriter = writer;
        hasWriter = true;
    }

    /// Records the cluster with which a node has registered, because it may not have a position yet.
    public void setClusterId(UUID clusterId) {
        registeredClusterId = clusterId;
    }

    /// Returns the cluster whose log this process follows, or null if that is not known yet.
    public @Nullable UUID getClusterId() {
        return position == null ? registeredClusterId : position.cluster().clusterId();
    }

    public Optional<CommittedPosition> findPosition() {
        return Optional.ofNullable(position);
    }

    /// Completes with the cause when a leader lacks the position. A node must then exit, because it would otherwise
    /// apply the publishes of another log.
    public CompletableFuture<CinderException> getRefusal() {
        return refusal;
    }

    /// Advances to the position that `leader` has `reported`, or beyond, provided that its log has the current one.
    void recordPosition(CommittedPosition reported, LeaderChannel leader) {
        if (position == null
                || (reported.leaderNonce() == position.leaderNonce() && reported.logIndex() >= position.logIndex())) {
            position = reported;
        } else {
            // The report may be late, or from a deposed leader, so only a linearizable read can show a loss.
            verifyLeader(leader, () -> {});
        }
    }

    /// Reads the newest position from `leader`, stores it, and runs `continuation` once, after `MAX_STORE_DELAY`
    /// at the latest.
    void storeNewestPosition(LeaderChannel leader, Runnable continuation) {
        if (position == null || !hasWriter) {
            continuation.run();
            return;
        }
        var stored = new CompletableFuture<Void>();
        Cancellable timer = scheduler.schedule(MAX_STORE_DELAY, () -> stored.complete(null));
        var _ = stored.thenRun(() -> {
            timer.cancel();
            continuation.run();
        });
        verifyLeader(leader, () -> {
            var _ = positionWriter.get().thenRun(() -> stored.complete(null));
        });
    }

    /// Runs `onVerified` if `leader` answers that its log has the position.
    void verifyLeader(LeaderChannel leader, Runnable onVerified) {
        CommittedPosition seen = position;
        if (seen == null) {
            onVerified.run();
            return;
        }
        Futures.addCallback(
                leader.apply(new VerifyLogPosition(seen)),
                scheduler,
                response -> {
                    if (seen.equals(position) && response.newest() != null) {
                        position = response.newest();
                    }
                    onVerified.run();
                },
                failure -> {
                    // After any other failure, the next probe or heartbeat asks again.
                    if (failure.getCode() == ErrorCode.IDENTITY_MISMATCH) {
                        // Without this write, the next run could accept the same leader for an earlier position.
                        var _ = positionWriter.get().whenComplete((_, _) -> refusal.complete(failure));
                    }
                });
    }
}
