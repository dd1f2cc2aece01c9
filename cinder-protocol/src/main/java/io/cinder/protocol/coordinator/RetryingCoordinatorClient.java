package io.cinder.protocol.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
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
public final class RetryingCoordinatorClient implements CoordinatorClient {
    /// Well above a commit's latency, and small beside an election.
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    /// The coordinators' heartbeat timeout. No other member can have replaced a leader that answered more recently.
    private static final Duration MIN_FAILOVER_TIME = Duration.ofMillis(600);

    /// When a request that the same leader has not answered counts as lost. It doubles with each attempt.
    private static final Duration INITIAL_RESEND_DELAY = Duration.ofMillis(500);

    private static final int MAX_RESEND_DOUBLINGS = 3;

    /// Applied at each answer, so a slow one counts for about the next twenty.
    private static final double PEAK_LATENCY_DECAY = 0.95;
    private static final Set<ErrorCode> RETRIED_CODES =
            EnumSet.of(ErrorCode.NOT_LEADER, ErrorCode.UNREACHABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.TIMEOUT);

    private final Scheduler scheduler;
    private final Rpc rpc;
    private final CoordinatorDirectory directory;
    private final Set<PendingCall<?>> pendingCalls = new LinkedHashSet<>();
    private @Nullable Address leaderAddress;
    private boolean checkScheduled;
    private long nextProbeNanos;
    private long nextLeaderProbeNanos;
    private long lastAnswerNanos;
    private long peakLatencyNanos;
    private long lastProbeRound;
    private long lastAnsweredProbeRound;

    public RetryingCoordinatorClient(Environment environment, Rpc rpc, List<Address> coordinatorAddresses) {
        checkArgument(!coordinatorAddresses.isEmpty(), "coordinatorAddresses is empty");
        this.scheduler = environment.scheduler();
        this.rpc = rpc;
        this.directory = new CoordinatorDirectory(scheduler, rpc, coordinatorAddresses);
        this.nextProbeNanos = scheduler.getNanoTime();
        this.nextLeaderProbeNanos = nextProbeNanos;
        this.lastAnswerNanos = nextProbeNanos;
    }

    @Override
    public <R> CompletableFuture<R> call(LeaderRequest<R> request, Duration timeout) {
        var call = new PendingCall<>(request, timeout);
        pendingCalls.add(call);
        scheduleCheck();
        if (leaderAddress == null) {
            probeCoordinators();
        } else {
            call.sendTo(leaderAddress);
        }
        directory.refreshAddresses(CoordinatorDirectory.IDLE_REFRESH_INTERVAL);
        return call.result;
    }

    @Override
    public List<Address> getCoordinatorAddresses() {
        return directory.getAddresses();
    }

    private void scheduleCheck() {
        if (!checkScheduled && !pendingCalls.isEmpty()) {
            checkScheduled = true;
            scheduler.schedule(PROBE_INTERVAL, this::checkPendingCalls);
        }
    }

    private void checkPendingCalls() {
        checkScheduled = false;
        List.copyOf(pendingCalls).forEach(PendingCall::failIfExpired);
        if (pendingCalls.stream().anyMatch(PendingCall::isStalled)) {
            probeCoordinators();
        }
        scheduleCheck();
    }

    private void probeCoordinators() {
        long nowNanos = scheduler.getNanoTime();
        if (nowNanos - nextProbeNanos < 0) {
            return;
        }
        nextProbeNanos = nowNanos + PROBE_INTERVAL.toNanos() / 2;
        long round = ++lastProbeRound;
        for (Address address : chooseProbeAddresses(nowNanos)) {
            // A failed probe only means that this member does not lead.
            Futures.addCallback(
                    rpc.call(address, new ProbeLeader(), PROBE_TIMEOUT),
                    scheduler,
                    _ -> onLeaderConfirmed(address, round),
                    _ -> {});
        }
    }

    /// Slow coordinators would become slower if all nodes probed them in every round. The leader's answer matters only
    /// for a resend, and those of the others only if the leader is silent.
    private List<Address> chooseProbeAddresses(long nowNanos) {
        Address leader = leaderAddress;
        List<Address> addresses = new ArrayList<>();
        if (leader == null || nowNanos - lastAnswerNanos >= MIN_FAILOVER_TIME.toNanos()) {
            directory.refreshAddresses(CoordinatorDirectory.URGENT_REFRESH_INTERVAL);
            addresses.addAll(directory.getAddresses());
            addresses.remove(leader);
        }
        if (leader != null
                && nowNanos - nextLeaderProbeNanos >= 0
                && pendingCalls.stream().anyMatch(call -> call.needsAttemptAt(leader))) {
            nextLeaderProbeNanos = nowNanos + INITIAL_RESEND_DELAY.toNanos();
            addresses.add(leader);
        }
        return addresses;
    }

    private void recordAnswer(Address address, long sendNanos) {
        if (address.equals(leaderAddress)) {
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

    private void onLeaderConfirmed(Address address, long round) {
        if (round < lastAnsweredProbeRound) {
            return;
        }
        lastAnsweredProbeRound = round;
        leaderAddress = address;
        lastAnswerNanos = scheduler.getNanoTime();
        for (PendingCall<?> call : List.copyOf(pendingCalls)) {
            call.failIfExpired();
            if (call.needsAttemptAt(address)) {
                call.sendTo(address);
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
        private @Nullable Address destination;

        PendingCall(LeaderRequest<R> request, Duration timeout) {
            this.request = request;
            this.timeout = timeout;
        }

        boolean isStalled() {
            return destination == null || scheduler.getNanoTime() - attemptNanos >= PROBE_INTERVAL.toNanos();
        }

        boolean needsAttemptAt(Address leader) {
            long delayNanos = getResendDelayNanos(attemptCount);
            return !result.isDone()
                    && (!leader.equals(destination) || scheduler.getNanoTime() - attemptNanos >= delayNanos);
        }

        void sendTo(Address address) {
            int attemptNumber = ++attemptCount;
            destination = address;
            long sendNanos = scheduler.getNanoTime();
            attemptNanos = sendNanos;
            Futures.addCallback(
                    rpc.call(address, request, timeout.minusNanos(attemptNanos - startNanos)),
                    scheduler,
                    response -> {
                        recordAnswer(address, sendNanos);
                        pendingCalls.remove(this);
                        result.complete(response);
                    },
                    failure -> {
                        if (attemptNumber == attemptCount && !result.isDone()) {
                            onAttemptFailed(address, failure);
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

        private void onAttemptFailed(Address address, CinderException failure) {
            if (!RETRIED_CODES.contains(failure.getCode())) {
                failCall(failure);
                return;
            }
            destination = null;
            lastFailure = failure.getMessage();
            if (failure.getCode() != ErrorCode.TIMEOUT && address.equals(leaderAddress)) {
                leaderAddress = null;
            }
            probeCoordinators();
            failIfExpired();
        }

        private void failCall(CinderException failure) {
            pendingCalls.remove(this);
            result.completeExceptionally(failure);
        }
    }
}
