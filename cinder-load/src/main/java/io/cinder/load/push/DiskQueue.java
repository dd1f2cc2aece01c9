package io.cinder.load.push;

import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.Loader;
import io.cinder.load.pipeline.BodySpool;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.LoadCounters;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/// Under overload, stores each large body once, and lets retries with an equal fingerprint wait for its commit. The
/// node to which a label hashes knows whether its body is queued anywhere. It belongs to the event loop.
final class DiskQueue {
    private static final long MAX_QUEUED_BYTES = 2L << 30;
    private static final int MIN_WAITING_COUNT = 4;
    private static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CLAIM_LIFETIME = Duration.ofMinutes(1);
    private static final int MAX_POLL_COUNT = 15;

    /// @param fingerprint null to read the claim only
    @TypeId(401)
    record ClaimLabel(String key, @Nullable Fingerprint fingerprint) implements Request<EarlierClaim> {}

    record EarlierClaim(@Nullable Fingerprint fingerprint) {}

    private final Loader loader;
    private final Scheduler scheduler;
    private final BiFunction<PushRequest, InputQueue, CompletableFuture<PushReport>> push;
    private final Map<String, Fingerprint> claims = new HashMap<>();
    private long queuedBytes;

    DiskQueue(Loader loader, BiFunction<PushRequest, InputQueue, CompletableFuture<PushReport>> push) {
        this.loader = loader;
        this.scheduler = loader.node().environment().scheduler();
        this.push = push;
        loader.node().rpc().registerHandler(ClaimLabel.class, claim -> {
            Fingerprint earlier = claims.get(claim.key());
            if (earlier == null && claim.fingerprint() != null) {
                claims.put(claim.key(), claim.fingerprint());
                scheduler.schedule(CLAIM_LIFETIME, () -> claims.remove(claim.key()));
            }
            return CompletableFuture.completedFuture(new EarlierClaim(earlier));
        });
    }

    CompletableFuture<PushReport> startPush(PushRequest request, InputQueue body) {
        long sizeBytes = body.getDeclaredBytes().orElse(0);
        boolean isOverloaded = queuedBytes > 0 || loader.pipelines().getWaitingCount() >= MIN_WAITING_COUNT;
        if (!isOverloaded
                || sizeBytes <= loader.config().push().maxRacingBodyBytes()
                || request.options().input().needsDecoding()
                || queuedBytes + sizeBytes > MAX_QUEUED_BYTES) {
            return push.apply(request, body);
        }
        queuedBytes += sizeBytes;
        BodySpool spool = loader.pipelines().createSpool(request.options().input());
        return claimLabel(request, null)
                .thenCompose(before -> spool.receiveBody(body, before.fingerprint() == null)
                        .thenCompose(input -> (before.fingerprint() == null
                                        ? claimLabel(request, input.fingerprint())
                                        : CompletableFuture.completedFuture(before))
                                .thenCompose(earlier -> earlier.fingerprint() == null
                                        ? loadSpool(request, spool)
                                        : awaitCommit(
                                                request,
                                                input.fingerprint(),
                                                input.fingerprint().equals(earlier.fingerprint())
                                                        ? MAX_POLL_COUNT
                                                        : 0))))
                .exceptionally(failure -> PushReport.ofRefusal(CinderException.from(failure)))
                .whenComplete((_, _) -> {
                    queuedBytes -= sizeBytes;
                    spool.close();
                });
    }

    private CompletableFuture<PushReport> loadSpool(PushRequest request, BodySpool spool) {
        return push.apply(request, spool.replayBody())
                .thenCompose(report -> spool.hasReplayStarted()
                        ? CompletableFuture.completedFuture(report)
                        : Futures.completeAfter(
                                        scheduler, loader.config().push().pollInterval())
                                .thenCompose(_ -> loadSpool(request, spool)));
    }

    private CompletableFuture<PushReport> awaitCommit(PushRequest request, Fingerprint fingerprint, int pollCount) {
        if (pollCount == 0) {
            throw new CinderException(
                    ErrorCode.OVERLOADED, "Another body with label '%s' is queued".formatted(request.label()));
        }
        return loader.transactions()
                .getLabelState(request.databaseName(), request.label())
                .thenCompose(state -> {
                    CommittedLoad load = state.load();
                    return load != null && load.fingerprint().equals(fingerprint)
                            ? CompletableFuture.completedFuture(new PushReport(
                                    new PushOutcome.Duplicate(load),
                                    null,
                                    LoadCounters.ZERO,
                                    List.of(),
                                    new PushReport.Timings(Duration.ZERO, Duration.ZERO, Duration.ZERO)))
                            : Futures.completeAfter(scheduler, Duration.ofSeconds(1))
                                    .thenCompose(_ -> awaitCommit(request, fingerprint, pollCount - 1));
                });
    }

    private CompletableFuture<EarlierClaim> claimLabel(PushRequest request, @Nullable Fingerprint fingerprint) {
        String key = String.join(
                "/",
                request.databaseName(),
                request.tableName(),
                request.label().text());
        List<NodeDescriptor> nodes = loader.node().metadata().getCachedNodes().stream()
                .sorted(Comparator.comparing(NodeDescriptor::name))
                .toList();
        return loader.node()
                .rpc()
                .call(
                        nodes.get(Math.floorMod(key.hashCode(), nodes.size())).address(),
                        new ClaimLabel(key, fingerprint),
                        CLAIM_TIMEOUT)
                .exceptionally(_ -> new EarlierClaim(null));
    }
}
