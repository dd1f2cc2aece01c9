package io.cinder.protocol.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transaction.PushBatch;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Finds the leader and repeats requests when it changes. Confined to the event loop.
///
/// A slow or refused request is not repeated blindly. One round of small probes goes to all coordinators on behalf
/// of all waiting requests, which are sent again only when a confirmed leader answers. So the traffic during an
/// election does not depend on the number of requests, and a paused leader holds none beyond the election.
///
/// While no leader answers, the coordinators are also asked to relay a probe. If only that succeeds, requests go
/// through that coordinator until a leader answers directly again.
public final class RetryingCoordinatorClient implements CoordinatorClient {
    /// Well above a commit's latency, and small beside an election.
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    /// The coordinators' heartbeat timeout. No other member can have replaced a leader that answered more recently.
    private static final Duration MIN_FAILOVER_TIME = Duration.ofMillis(600);

    /// Between probes for another kind of route than the current one: relayed if it is direct, and direct if it is
    /// relayed.
    private static final Duration ALTERNATIVE_PROBE_INTERVAL = Duration.ofMillis(500);

    /// When a request that the same leader has not answered counts as lost. It doubles with each attempt.
    private static final Duration INITIAL_RESEND_DELAY = Duration.ofMillis(500);

    private static final int MAX_RESEND_DOUBLINGS = 3;

    /// Applied at each answer, so a slow one counts for about the next twenty.
    private static final double PEAK_LATENCY_DECAY = 0.95;

    /// A leader whose store fails resigns, and its successor can answer.
    private static final Set<ErrorCode> RETRIED_CODES = EnumSet.of(
            ErrorCode.NOT_LEADER,
            ErrorCode.UNREACHABLE,
            ErrorCode.OUTCOME_UNKNOWN,
            ErrorCode.TIMEOUT,
            ErrorCode.CORRUPT_DATA,
            ErrorCode.DISK_FAILURE);

    /// @param relayed whether the coordinator at `address` passes requests on to the leader
    private record LeaderRoute(Address address, boolean relayed) {}

    private final Environment environment;
    private final Scheduler scheduler;
    private final Rpc rpc;
    private final CoordinatorDirectory directory;
    private final LogPositionTracker positionTracker;
    private final Set<PendingCall<?>> pendingCalls = new LinkedHashSet<>();
    private @Nullable LeaderRoute leaderRoute;
    private @Nullable Cancellable checkTimer;
    private long nextProbeNanos;
    private long nextLeaderProbeNanos;
    private long nextAlternativeProbeNanos;
    private long lastAnswerNanos;
    private long peakLatencyNanos;
    private long lastAnsweredProbeNanos;

    public RetryingCoordinatorClient(Environment environment, Rpc rpc, List<Address> coordinatorAddresses) {
        checkArgument(!coordinatorAddresses.isEmpty(), "coordinatorAddresses is empty");
        this.environment = environment;
        this.scheduler = environment.scheduler();
        this.rpc = rpc;
        this.positionTracker = new LogPositionTracker(scheduler);
        this.directory = new CoordinatorDirectory(scheduler, rpc, positionTracker, coordinatorAddresses);
        this.nextProbeNanos = scheduler.getNanoTime();
        this.nextLeaderProbeNanos = nextProbeNanos;
        this.nextAlternativeProbeNanos = nextProbeNanos;
        this.lastAnswerNanos = nextProbeNanos;
        this.lastAnsweredProbeNanos = nextProbeNanos;
        rpc.addUnreachableListener(TrafficClass.CONTROL, this::forgetRoute);
    }

    /// Returns whether a request that fails with `code` is sent again, to the next confirmed leader.
    public static boolean isRetried(ErrorCode code) {
        return RETRIED_CODES.contains(code);
    }

    @Override
    public <R> CompletableFuture<R> call(LeaderRequest<R> request, Duration timeout) {
        var call = new PendingCall<>(request, timeout);
        pendingCalls.add(call);
        updateCheckTimer();
        if (leaderRoute == null) {
            probeCoordinators();
        } else {
            call.sendTo(leaderRoute);
        }
        if (leaderRoute != null && leaderRoute.relayed() && !isLeaderSilent()) {
            probeAlternatives(/* relayed= */ false);
        }
        directory.refreshAddresses(CoordinatorDirectory.IDLE_REFRESH_INTERVAL);
        return call.result;
    }

    @Override
    public List<Address> getCoordinatorAddresses() {
        return directory.getAddresses();
    }

    @Override
    public LogPositionTracker getPositionTracker() {
        return positionTracker;
    }

    /// Another run of the process may answer on the next connection, so its log must be verified again.
    private void forgetRoute(Address address) {
        if (leaderRoute != null && leaderRoute.address().equals(address)) {
            leaderRoute = null;
        }
    }

    /// Runs the timer only while calls are pending, so that an answered heartbeat does not wake an idle node again.
    private void updateCheckTimer() {
        if (checkTimer == null && !pendingCalls.isEmpty()) {
            checkTimer = scheduler.schedule(PROBE_INTERVAL, this::checkPendingCalls);
        } else if (checkTimer != null && pendingCalls.isEmpty()) {
            checkTimer.cancel();
            checkTimer = null;
        }
    }

    private void checkPendingCalls() {
        checkTimer = null;
        List.copyOf(pendingCalls).forEach(PendingCall::failIfExpired);
        if (pendingCalls.stream().anyMatch(PendingCall::isStalled)) {
            probeCoordinators();
        }
        updateCheckTimer();
    }

    /// Slow coordinators would become slower if all nodes probed them in every round. The leader's answer matters only
    /// for a resend, and those of the others only if the leader is silent.
    private void probeCoordinators() {
        long nowNanos = scheduler.getNanoTime();
        if (nowNanos - nextProbeNanos < 0) {
            return;
        }
        nextProbeNanos = nowNanos + PROBE_INTERVAL.toNanos() / 2;
        LeaderRoute current = leaderRoute;
        if (current != null
                && nowNanos - nextLeaderProbeNanos >= 0
                && pendingCalls.stream().anyMatch(call -> call.needsAttemptAt(current))) {
            nextLeaderProbeNanos = nowNanos + INITIAL_RESEND_DELAY.toNanos();
            sendProbe(current);
        }
        if (current == null || isLeaderSilent()) {
            directory.refreshAddresses(CoordinatorDirectory.URGENT_REFRESH_INTERVAL);
            probeOtherRoutes(/* relayed= */ false);
        }
        if (isLeaderSilent()) {
            probeAlternatives(/* relayed= */ true);
        }
    }

    private boolean isLeaderSilent() {
        return scheduler.getNanoTime() - lastAnswerNanos >= MIN_FAILOVER_TIME.toNanos();
    }

    private void probeAlternatives(boolean relayed) {
        long nowNanos = scheduler.getNanoTime();
        if (nowNanos - nextAlternativeProbeNanos >= 0) {
            nextAlternativeProbeNanos = nowNanos + ALTERNATIVE_PROBE_INTERVAL.toNanos();
            probeOtherRoutes(relayed);
        }
    }

    private void probeOtherRoutes(boolean relayed) {
        directory.getAddresses().stream()
                .map(address -> new LeaderRoute(address, relayed))
                .filter(route -> !route.equals(leaderRoute))
                .forEach(this::sendProbe);
    }

    private void sendProbe(LeaderRoute route) {
        long sendNanos = scheduler.getNanoTime();
        // A failed probe only means that this route reaches no leader.
        Futures.addCallback(
                sendRequest(route, new ProbeLeader(directory.getRequiredClusterId()), PROBE_TIMEOUT),
                scheduler,
                _ -> onProbeAnswered(route, sendNanos),
                _ -> {});
    }

    /// Verifies the leader's log, unless this route has been answering without the pause that a restart would cause.
    private void onProbeAnswered(LeaderRoute route, long probeNanos) {
        if (route.equals(leaderRoute) && !isLeaderSilent()) {
            onLeaderConfirmed(route, probeNanos);
        } else {
            positionTracker.verifyLeader(openChannel(route), () -> onLeaderConfirmed(route, probeNanos));
        }
    }

    private LogPositionTracker.LeaderChannel openChannel(LeaderRoute route) {
        return request -> sendRequest(route, request, PROBE_TIMEOUT);
    }

    private <R> CompletableFuture<R> sendRequest(LeaderRoute route, LeaderRequest<R> request, Duration timeout) {
        return route.relayed()
                ? rpc.callRelay(route.address(), request, timeout)
                : rpc.call(route.address(), request, timeout);
    }

    private void recordAnswer(LeaderRoute route, PendingCall<?> call, long sendNanos) {
        // A replaced leader that is cut off from its peers still answers heartbeats.
        if (route.equals(leaderRoute)
                && (call.needsQuorum() || !Iterables.any(pendingCalls, PendingCall::mayAwaitQuorum))) {
            lastAnswerNanos = scheduler.getNanoTime();
            peakLatencyNanos = Math.max(lastAnswerNanos - sendNanos, (long) (PEAK_LATENCY_DECAY * peakLatencyNanos));
        }
    }

    /// Follows the leader's latency, because resending requests that are only queued would multiply an overload.
    private long getResendDelayNanos(int attemptCount) {
        long initialNanos = INITIAL_RESEND_DELAY.toNanos();
        return Math.clamp(
                2 * peakLatencyNanos,
                initialNanos << Math.clamp(attemptCount - 1L, 0, MAX_RESEND_DOUBLINGS),
                initialNanos << MAX_RESEND_DOUBLINGS);
    }

    private void onLeaderConfirmed(LeaderRoute route, long probeNanos) {
        boolean needlessRelay = route.relayed() && !route.equals(leaderRoute) && lastAnswerNanos - probeNanos > 0;
        if (needlessRelay || probeNanos - lastAnsweredProbeNanos < 0) {
            return;
        }
        lastAnsweredProbeNanos = probeNanos;
        leaderRoute = route;
        lastAnswerNanos = scheduler.getNanoTime();
        for (PendingCall<?> call : List.copyOf(pendingCalls)) {
            call.failIfExpired();
            if (call.needsAttemptAt(route)) {
                call.sendTo(route);
            }
        }
    }

    /// One request with all of its attempts. The first answer to any attempt completes it.
    private final class PendingCall<R> {
        private final LeaderRequest<R> request;
        private final Duration timeout;
        private final long startNanos = scheduler.getNanoTime();
        private final CompletableFuture<R> result = new CompletableFuture<>();
        private int attemptCount;
        private long attemptNanos;
        private String lastFailure = "no leader answered";

        /// The destination of the newest attempt, or null if that has failed.
        private @Nullable LeaderRoute destination;

        PendingCall(LeaderRequest<R> request, Duration timeout) {
            this.request = request;
            this.timeout = timeout;
        }

        boolean needsQuorum() {
            return request instanceof Command
                    || request instanceof LinearizableRead
                    || (request instanceof PushBatch batch && !batch.commands().isEmpty());
        }

        /// The answer to a reservation proves no quorum, but needs one whenever the leader has to log further IDs.
        boolean mayAwaitQuorum() {
            return needsQuorum() || request instanceof ReserveTransaction || request instanceof PushBatch;
        }

        /// A node records its epoch before it writes any data in it. It records a statement before it acknowledges
        /// it, because no tablet version would reveal that the coordinators have forgotten it.
        boolean needsStoredPosition() {
            return request instanceof RegisterNode || request instanceof DdlCommand;
        }

        boolean isStalled() {
            return destination == null || scheduler.getNanoTime() - attemptNanos >= PROBE_INTERVAL.toNanos();
        }

        boolean needsAttemptAt(LeaderRoute route) {
            long delayNanos = getResendDelayNanos(attemptCount);
            return !result.isDone()
                    && (!route.equals(destination) || scheduler.getNanoTime() - attemptNanos >= delayNanos);
        }

        void sendTo(LeaderRoute route) {
            int attemptNumber = ++attemptCount;
            destination = route;
            long sendNanos = scheduler.getNanoTime();
            attemptNanos = sendNanos;
            Futures.addCallback(
                    sendRequest(route, request, timeout.minusNanos(attemptNanos - startNanos)),
                    scheduler,
                    response -> {
                        recordAnswer(route, this, sendNanos);
                        if (response instanceof Heartbeat.Response heartbeat && heartbeat.position() != null) {
                            positionTracker.recordPosition(heartbeat.position(), openChannel(route));
                        }
                        pendingCalls.remove(this);
                        updateCheckTimer();
                        if (needsStoredPosition()) {
                            positionTracker.storeNewestPosition(openChannel(route), () -> result.complete(response));
                        } else {
                            result.complete(response);
                        }
                    },
                    failure -> {
                        if (!pendingCalls.contains(this)) {
                            return;
                        }
                        if (failure.getCode() == ErrorCode.LIMIT_EXCEEDED && request instanceof ChunkableRead<R> read) {
                            downloadResponse(read);
                        } else if (attemptNumber == attemptCount) {
                            onAttemptFailed(route, failure);
                        }
                    });
        }

        void failIfExpired() {
            if (scheduler.getNanoTime() - startNanos >= timeout.toNanos()) {
                failCall(new CinderException(
                        ErrorCode.TIMEOUT,
                        "The coordinators did not answer request=%s within timeoutMillis=%d: %s"
                                .formatted(request.getClass().getSimpleName(), timeout.toMillis(), lastFailure)));
            }
        }

        private void downloadResponse(ChunkableRead<R> read) {
            pendingCalls.remove(this);
            updateCheckTimer();
            var download = new ResponseDownload<>(environment, RetryingCoordinatorClient.this, read, timeout);
            Futures.addCallback(download.readResponse(), scheduler, result::complete, result::completeExceptionally);
        }

        private void onAttemptFailed(LeaderRoute route, CinderException failure) {
            if (!isRetried(failure.getCode())) {
                failCall(failure);
                return;
            }
            destination = null;
            lastFailure = failure.getMessage();
            if (failure.getCode() != ErrorCode.TIMEOUT && route.equals(leaderRoute)) {
                leaderRoute = null;
            }
            probeCoordinators();
            failIfExpired();
        }

        private void failCall(CinderException failure) {
            pendingCalls.remove(this);
            updateCheckTimer();
            result.completeExceptionally(failure);
        }
    }
}
