package io.cinder.storage.publish;

import com.google.common.collect.Comparators;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.HedgedAttempts;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.publish.PollPublishes;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.publish.ReadAssignmentPage;
import io.cinder.protocol.publish.ReadBindingRecords;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.protocol.publish.ReportReplicas;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transport.Address;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.ReplicaStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Follows the committed log, from whichever coordinator answers first. It belongs to the event loop.
///
/// A *round* asks for the events after the applied index. It polls the coordinator that won the previous round,
/// and ends with the first response that advances the index. It adds the other coordinators only if that one fails, or
/// lacks an event that a heartbeat or a read has reported. So a node without events has one open poll.
public final class PublishSubscriber {
    private static final Logger LOG = LoggerFactory.getLogger(PublishSubscriber.class);
    /// Batches events when nothing waits for them. A waiting read skips the delay.
    private static final Duration MIN_ROUND_DELAY = Duration.ofMillis(50);

    /// Keeps all nodes together within 4,000 rounds a second, because each costs a coordinator two system calls.
    private static final long ROUND_DELAY_NANOS_PER_NODE = 250_000;
    /// So many prepares also end the delay, because a larger batch would add a burst of segments to a hot replica.
    private static final int MAX_PREPARES_PER_ROUND = 16;

    private static final Duration MAX_POLL_WAIT = Duration.ofSeconds(1);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(1500);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration ASSIGNMENTS_TIMEOUT = Duration.ofSeconds(10);

    private final NodeContext context;
    private final Scheduler scheduler;
    private final Applier applier;
    private final IntSupplier nodeCount;
    private final CompletableFuture<Void> firstSynchronization = new CompletableFuture<>();
    /// The polls of the current round.
    private final HedgedAttempts<Address> polls;
    private Phase phase = Phase.SYNCHRONIZING;
    /// Increases with each change of phase, which makes the responses to earlier requests obsolete.
    private long phaseNumber;
    private Cancellable timer = () -> {};
    private @Nullable Address preferredCoordinator;
    private long reportedEventIndex;
    private long appliedIndex;
    private int dataEpoch;
    private int roundPrepareCount;

    private enum Phase {
        SYNCHRONIZING,
        POLLING,
        BETWEEN_ROUNDS,
        STOPPED
    }

    /// Receives the node's assignments, and then its events in log order.
    public interface Applier {
        default List<TabletId> listTabletIds() {
            return List.of();
        }

        /// Throws `CinderException` if the first assignments lack versions that the node has recovered.
        default void checkRecoveredVersions(ReadNodeAssignments.Response assignments) {}

        void applyAssignments(ReadNodeAssignments.Response assignments);

        void applyEvent(PublishEvent event);
    }

    public PublishSubscriber(NodeContext context, ReplicaStore replicas, PendingStore pending) {
        this(
                context,
                new PublishApplier(context.incarnation().nodeId(), context.clusterEpoch(), replicas, pending),
                () -> context.metadata().getCachedNodes().size());
    }

    public PublishSubscriber(NodeContext context, Applier applier, IntSupplier nodeCount) {
        this.nodeCount = nodeCount;
        this.context = context;
        this.scheduler = context.environment().scheduler();
        this.applier = applier;
        this.polls = new HedgedAttempts<>(scheduler);
    }

    /// Completes once the node's assignments are applied. It retries until a leader answers.
    ///
    /// @param recoveredEpoch the cluster epoch of the versions on the disk
    public CompletableFuture<Void> start(int recoveredEpoch) {
        dataEpoch = recoveredEpoch;
        if (phase != Phase.STOPPED) {
            readAssignments();
        }
        return firstSynchronization;
    }

    public void stop() {
        enterPhase(Phase.STOPPED);
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    /// Notes a prepare, whose publish is likely to follow.
    public void recordPrepare() {
        if (++roundPrepareCount >= MAX_PREPARES_PER_ROUND) {
            pollImmediately();
        }
    }

    /// Notes the log index of this node's newest event on the leader, which reveals a coordinator that is paused or
    /// lags.
    public void recordEventIndex(long logIndex) {
        reportedEventIndex = logIndex;
        if (phase == Phase.POLLING && appliedIndex < logIndex) {
            pollAllCoordinators();
        }
    }

    /// Starts the next round now, if none is running.
    public void pollImmediately() {
        if (phase == Phase.BETWEEN_ROUNDS) {
            startRound();
        }
    }

    /// Asks every coordinator that has no unanswered poll.
    public void pollAllCoordinators() {
        pollImmediately();
        context.coordinator().getCoordinatorAddresses().forEach(this::pollCoordinator);
    }

    private void enterPhase(Phase nextPhase) {
        timer.cancel();
        polls.discardAll();
        phase = nextPhase;
        phaseNumber++;
    }

    private void readAssignments() {
        enterPhase(Phase.SYNCHRONIZING);
        var request = new ReadNodeAssignments(context.incarnation(), dataEpoch);
        addPhaseCallback(
                reportReplicasOfEarlierEpoch()
                        .thenCompose(_ -> context.coordinator().call(request, ASSIGNMENTS_TIMEOUT)),
                this::collectAssignments,
                this::retrySynchronization);
    }

    private CompletableFuture<Empty> reportReplicasOfEarlierEpoch() {
        if (dataEpoch == context.clusterEpoch()) {
            return CompletableFuture.completedFuture(Empty.INSTANCE);
        }
        var report = new ReportReplicas(context.incarnation(), applier.listTabletIds());
        return context.coordinator().call(report, ASSIGNMENTS_TIMEOUT);
    }

    /// Applying only some pages would remove the replicas of the others.
    private void collectAssignments(ReadNodeAssignments.Response collected) {
        TabletId nextTabletId = collected.nextTabletId();
        if (nextTabletId == null) {
            applyAssignments(collected);
            return;
        }
        var request = new ReadAssignmentPage(
                context.incarnation().nodeId(),
                dataEpoch,
                nextTabletId,
                collected.logIndex(),
                /* ignoresOlderSchemas= */ true);
        addPhaseCallback(
                context.coordinator().call(request, ASSIGNMENTS_TIMEOUT),
                page -> collectAssignments(collected.addPage(page)),
                this::retrySynchronization);
    }

    private void applyAssignments(ReadNodeAssignments.Response assignments) {
        if (!firstSynchronization.isDone()) {
            try {
                applier.checkRecoveredVersions(assignments);
            } catch (CinderException failure) {
                failSubscription(failure);
                return;
            }
        }
        applier.applyAssignments(assignments);
        dataEpoch = context.clusterEpoch();
        readBindingRecords(assignments.nextCursor(), assignments.logIndex());
    }

    private void readBindingRecords(long cursor, long logIndex) {
        if (cursor == 0) {
            appliedIndex = logIndex;
            startRound();
            firstSynchronization.complete(null);
            return;
        }
        var request = new ReadBindingRecords(context.incarnation().nodeId(), cursor, logIndex);
        addPhaseCallback(
                context.coordinator().call(request, ASSIGNMENTS_TIMEOUT),
                page -> {
                    page.commits().forEach(applier::applyEvent);
                    readBindingRecords(page.nextCursor(), logIndex);
                },
                this::retrySynchronization);
    }

    private void failSubscription(CinderException failure) {
        stop();
        firstSynchronization.completeExceptionally(failure);
    }

    private void retrySynchronization(CinderException failure) {
        if (failure.getCode() == ErrorCode.STALE_INCARNATION) {
            // This ends a node that is starting. The next heartbeat ends one that has started.
            failSubscription(failure);
            return;
        }
        LOG.warn(
                "Cannot read the assignments of nodeId={}: {}",
                context.incarnation().nodeId(),
                failure.getMessage());
        timer = scheduler.schedule(RETRY_DELAY, this::readAssignments);
    }

    private void startRound() {
        enterPhase(Phase.POLLING);
        roundPrepareCount = 0;
        if (preferredCoordinator == null) {
            pollAllCoordinators();
        } else {
            pollCoordinator(preferredCoordinator);
        }
    }

    private void pollCoordinator(Address address) {
        if (phase != Phase.POLLING) {
            return;
        }
        var request = new PollPublishes(
                context.incarnation().nodeId(),
                appliedIndex,
                MAX_POLL_WAIT,
                context.clusterEpoch(),
                context.coordinator().getPositionTracker().getClusterId());
        polls.startAttempt(
                address,
                () -> context.rpc().call(address, request, POLL_TIMEOUT),
                response -> {
                    switch (response) {
                        case PollPublishes.Events events -> applyEvents(address, events);
                        case PollPublishes.Truncated _ -> readAssignments();
                    }
                },
                _ -> polls.scheduleHedge(RETRY_DELAY, this::pollAllCoordinators));
    }

    private void applyEvents(Address source, PollPublishes.Events response) {
        if (response.throughIndex() <= appliedIndex) {
            // The source may be cut off from its leader.
            List<Address> addresses = context.coordinator().getCoordinatorAddresses();
            pollCoordinator(addresses.get((addresses.indexOf(source) + 1) % addresses.size()));
            return;
        }
        enterPhase(Phase.BETWEEN_ROUNDS);
        response.events().forEach(applier::applyEvent);
        appliedIndex = response.throughIndex();
        preferredCoordinator = appliedIndex < reportedEventIndex ? null : chooseNextSource(source, response);
        timer = scheduler.schedule(
                roundPrepareCount < MAX_PREPARES_PER_ROUND ? getRoundDelay() : Duration.ZERO, this::startRound);
    }

    private Address chooseNextSource(Address source, PollPublishes.Events response) {
        if (!response.isSourceBusy()) {
            return source;
        }
        List<Address> others = context.coordinator().getCoordinatorAddresses().stream()
                .filter(address -> !address.equals(source))
                .toList();
        return others.isEmpty()
                ? source
                : others.get(context.environment().random().nextInt(others.size()));
    }

    private Duration getRoundDelay() {
        return Comparators.max(MIN_ROUND_DELAY, Duration.ofNanos(ROUND_DELAY_NANOS_PER_NODE * nodeCount.getAsInt()));
    }

    /// Runs a callback only if the phase has not changed meanwhile.
    private <T> void addPhaseCallback(
            CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<CinderException> onFailure) {
        long expectedPhaseNumber = phaseNumber;
        Futures.addCallback(
                future,
                scheduler,
                result -> {
                    if (phaseNumber == expectedPhaseNumber) {
                        onSuccess.accept(result);
                    }
                },
                failure -> {
                    if (phaseNumber == expectedPhaseNumber) {
                        onFailure.accept(failure);
                    }
                });
    }
}
