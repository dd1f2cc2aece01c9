package io.cinder.load.standby;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.standby.FenceSource;
import io.cinder.protocol.standby.ListStandbys;
import io.cinder.protocol.standby.SourceClient;
import io.cinder.protocol.standby.SourcePosition;
import io.cinder.protocol.standby.Standby;
import io.cinder.protocol.standby.StandbyCommand;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/// The steps of `PROMOTE STANDBY` that a node waits for. It belongs to the event loop.
///
/// @param checkActive throws to end a wait, which leaves a fence in place
public record Promotion(NodeContext node, String databaseName, Runnable checkActive) {
    /// The source takes no loads while the standby catches up, so that must be quick.
    private static final Duration MAX_ROUND_DURATION = Duration.ofSeconds(20);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(30);

    /// Waits for a further round, fences the source, and promotes `standby` once it has the last commits.
    public CompletableFuture<Empty> switchOver(Standby standby, String userName) {
        return waitForNextRound(standby)
                .thenCompose(seen -> new SourceClient(node.environment().scheduler(), node.rpc(), standby.addresses())
                        .callLeader(new FenceSource(seen, standby.id(), /* force= */ false))
                        .thenApply(fenced -> new StandbyCommand.Fence(standby.id(), seen.term(), fenced.logIndex()))
                        .thenCompose(fence -> waitUntil(
                                        current -> fence.isReachedBy(current) || !isStillFollowing(standby, current))
                                .thenCompose(_ -> sendPromotion(userName, fence))));
    }

    /// Completes once the database no longer waits for the labels of its last round.
    public CompletableFuture<Optional<Standby>> waitForLastLabels() {
        return waitUntil(standby -> !standby.isEnding());
    }

    private CompletableFuture<SourcePosition> waitForNextRound(Standby standby) {
        Scheduler scheduler = node.environment().scheduler();
        long deadlineNanos = scheduler.getNanoTime() + MAX_ROUND_DURATION.toNanos();
        Predicate<Standby> hasAdvanced = current -> isStillFollowing(standby, current)
                && current.cursor() != null
                && current.cursor().roundNumber() > standby.round().number();
        return waitUntil(hasAdvanced.or(_ -> scheduler.getNanoTime() - deadlineNanos >= 0))
                .thenApply(last -> last.filter(hasAdvanced)
                        .map(Standby::cursor)
                        .map(Standby.Cursor::source)
                        .orElseThrow(() -> new CinderException(
                                ErrorCode.INVALID_ARGUMENT,
                                "Standby '%s' did not catch up within %d s, so this statement changed nothing; repeat it, or add FORCE to give up the commits that the standby lacks. %s"
                                        .formatted(
                                                databaseName,
                                                MAX_ROUND_DURATION.toSeconds(),
                                                last.map(Standby::error).orElse(""))
                                        .strip())));
    }

    private static boolean isStillFollowing(Standby standby, Standby current) {
        return current.id().equals(standby.id()) && current.phase() == Standby.Phase.FOLLOWING;
    }

    private CompletableFuture<Empty> sendPromotion(String userName, StandbyCommand.Fence fence) {
        RandomGenerator random = node.environment().random();
        return node.coordinator()
                .call(
                        new StandbyCommand.PromoteStandby(
                                new UUID(random.nextLong(), random.nextLong()), databaseName, userName, fence),
                        COORDINATOR_TIMEOUT);
    }

    /// Completes with the standby, or with nothing once the database is none.
    private CompletableFuture<Optional<Standby>> waitUntil(Predicate<Standby> condition) {
        Scheduler scheduler = node.environment().scheduler();
        var result = new CompletableFuture<Optional<Standby>>();
        return Futures.repeatStep(scheduler, () -> {
                    checkActive.run();
                    return node.coordinator()
                            .call(new ListStandbys(), COORDINATOR_TIMEOUT)
                            .thenCompose(response -> {
                                Optional<Standby> standby =
                                        response.findStatus(databaseName).map(ListStandbys.Status::standby);
                                if (standby.filter(condition.negate()).isPresent()) {
                                    return Futures.completeAfter(scheduler, POLL_INTERVAL)
                                            .thenApply(_ -> true);
                                }
                                result.complete(standby);
                                return CompletableFuture.completedFuture(false);
                            });
                })
                .thenCompose(_ -> result);
    }
}
