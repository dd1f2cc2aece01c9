package io.cinder.coordinator.consensus;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.ProbeLeader;
import io.cinder.protocol.membership.AddCoordinator;
import io.cinder.protocol.membership.DropCoordinator;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.GetSupportedFeatureLevel;
import io.cinder.protocol.membership.ListCoordinators;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import io.cinder.testkit.SimulatedDisk;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Members of the real replicated log in a simulation. It checks that they agree and that no read is stale.
final class SimulatedGroup {
    /// Small enough that a short run takes many snapshots and transfers them in several chunks.
    static final ConsensusConfig CONFIG = new ConsensusConfig(30, 1 << 20, 256, 24);

    private final Simulation simulation;
    private final UnaryOperator<Rpc> rpcDecorator;
    private final List<Member> members = new ArrayList<>();
    private final List<HashChain.State> history = new ArrayList<>();
    private long acknowledgedIndex;

    SimulatedGroup(Simulation simulation, int memberCount, UnaryOperator<Rpc> rpcDecorator) {
        this.simulation = simulation;
        this.rpcDecorator = rpcDecorator;
        addProcesses(memberCount);
    }

    /// Returns a group whose members have a snapshot and some entries after it.
    static SimulatedGroup startGroup(Simulation simulation, int memberCount) {
        var group = new SimulatedGroup(simulation, memberCount, UnaryOperator.identity());
        for (int entryCount : List.of(CONFIG.snapshotEntryCount(), 5)) {
            group.commitEntries(entryCount);
            simulation.runFor(Duration.ofMillis(250));
        }
        return group;
    }

    /// Starts processes whose settings list all processes so far.
    List<Member> addProcesses(int count) {
        for (int index = 0; index < count; index++) {
            members.add(new Member(simulation.addProcess("coordinator-" + (members.size() + 1))));
        }
        Map<String, Address> addresses =
                members.stream().collect(Collectors.toMap(Member::getName, Member::getAddress));
        List<Member> added = List.copyOf(members.subList(members.size() - count, members.size()));
        for (Member member : added) {
            member.settings = new GroupSettings(member.getName(), addresses);
            member.restart();
        }
        return added;
    }

    List<Member> getMembers() {
        return members;
    }

    Member waitForLeader() {
        simulation.runUntil(() -> streamLeaders().findAny().isPresent(), Duration.ofSeconds(30));
        return streamLeaders().findFirst().orElseThrow();
    }

    List<Member> listFollowers() {
        Member leader = waitForLeader();
        return members.stream().filter(member -> !member.equals(leader)).toList();
    }

    /// Streams the members that believe they lead, deposed ones included.
    Stream<Member> streamLeaders() {
        return members.stream()
                .filter(member -> member.process.isRunning() && !member.process.isPaused() && member.log.isLeader());
    }

    /// Returns whether a new entry commits within `timeout`.
    boolean tryCommitEntry(Duration timeout) {
        long deadlineNanos = simulation.getNanoTime() + timeout.toNanos();
        var committed = new AtomicBoolean();
        while (!committed.get() && simulation.getNanoTime() < deadlineNanos) {
            streamLeaders().forEach(leader -> leader.appendEntry(() -> committed.set(true)));
            simulation.tryRunUntil(committed::get, Duration.ofMillis(20));
        }
        return committed.get();
    }

    void commitEntries(int count) {
        for (int index = 0; index < count; index++) {
            assertThat(tryCommitEntry(Duration.ofSeconds(30)))
                    .as(() -> "Progress of " + this)
                    .isTrue();
        }
    }

    void waitUntilCaughtUp(Member member) {
        assertThat(simulation.tryRunUntil(() -> member.getAppliedIndex() >= acknowledgedIndex, Duration.ofSeconds(30)))
                .as(() -> "Catch-up of " + member.getName() + " in " + this)
                .isTrue();
    }

    /// Repeats `request` until a leader gives a final answer.
    <R> R callLeader(Request<R> request) {
        for (int attempt = 0; ; attempt++) {
            try {
                return simulation.await(waitForLeader().sendRequest(request));
            } catch (CinderException failure) {
                if (!failure.getCode().isRetryable() || attempt == 100) {
                    throw failure;
                }
                simulation.runFor(Duration.ofMillis(100));
            }
        }
    }

    /// Appends and reads on every member that believes it leads.
    void runClients(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(80)));
            streamLeaders().forEach(leader -> {
                leader.appendEntry(() -> {});
                leader.checkRead();
            });
        }
        // The next fault finds messages in flight.
        simulation.runFor(Duration.ofNanos(simulation.getRandom().nextInt(1_000_000)));
    }

    /// Starts to drop or add `member`, keeping at least 3 voters.
    void startMemberChange(Member member) {
        streamLeaders()
                .forEach(leader -> leader.addCallback(leader.sendRequest(new ListCoordinators()), list -> {
                    long voterCount = list.coordinators().stream()
                            .filter(status -> status.role() != ListCoordinators.Role.LEARNER)
                            .count();
                    Request<Empty> change = voterCount > 3 && isListed(list, member)
                            ? new DropCoordinator(member.getName())
                            : new AddCoordinator(member.getName(), member.getAddress());
                    leader.addCallback(leader.sendRequest(change), _ -> {});
                }));
    }

    /// Requires commits, and that every member catches up.
    void checkProgress() {
        runClients(150);
        commitEntries(3);
        ListCoordinators.Response list = callLeader(new ListCoordinators());
        for (Member member : members) {
            assertThat(member.log.getTermination()).as("%s", this).isNotDone();
            if (isListed(list, member)) {
                waitUntilCaughtUp(member);
            }
        }
    }

    Member pickMember() {
        return members.get(simulation.getRandom().nextInt(members.size()));
    }

    /// Returns the last index that any member has applied.
    long getCommitIndex() {
        return history.isEmpty() ? 0 : history.getLast().appliedIndex();
    }

    @Override
    public String toString() {
        return simulation + ", " + members;
    }

    private static boolean isListed(ListCoordinators.Response list, Member member) {
        return list.coordinators().stream().anyMatch(status -> status.name().equals(member.getName()));
    }

    final class Member {
        final SimulatedProcess process;
        GroupSettings settings;
        RaftReplicatedLog log;
        int supportedFeatureLevel = FeatureLevel.SUPPORTED;
        private HashChain stateMachine;
        private PrometheusRegistry registry;

        private Member(SimulatedProcess process) {
            this.process = process;
        }

        void restart() {
            process.restart();
            var store = new InMemoryStore(process.getEnvironment().disk());
            stateMachine = new HashChain(store, history);
            registry = new PrometheusRegistry();
            log = new RaftReplicatedLog(
                    process.getEnvironment(),
                    rpcDecorator.apply(process.getRpc()),
                    store,
                    stateMachine,
                    settings,
                    CONFIG,
                    registry);
            log.start();
            process.getRpc()
                    .registerHandler(
                            GetSupportedFeatureLevel.class,
                            _ -> CompletableFuture.completedFuture(
                                    new GetSupportedFeatureLevel.Response(supportedFeatureLevel)));
            process.getRpc()
                    .registerHandler(
                            ProbeLeader.class, _ -> log.confirmLeadership().thenApply(_ -> Empty.INSTANCE));
        }

        /// Lasts until the next restart.
        void setApplyDelay(Duration delay) {
            stateMachine.setApplyListener(() -> process.blockCurrentThread(delay));
        }

        /// Lasts until the next restart.
        void setFeatureLevel(int featureLevel) {
            stateMachine.featureLevel = featureLevel;
        }

        long readTerm() {
            var gauge =
                    (GaugeSnapshot) registry.scrape("cinder_raft_term"::equals).get(0);
            return (long) gauge.getDataPoints().getFirst().getValue();
        }

        void restartWithEmptyDisk() {
            process.getDisk().wipe();
            restart();
        }

        void restartWithDisk(SimulatedDisk.Snapshot disk) {
            process.getDisk().restoreSnapshot(disk);
            restart();
        }

        GroupRecovery.Result recoverGroup() throws IOException {
            process.kill();
            Disk disk = process.getDisk().mount();
            var store = new InMemoryStore(disk);
            GroupRecovery.Result result =
                    GroupRecovery.recoverGroup(disk, store, new HashChain(store, history), settings);
            history.removeIf(state -> state.appliedIndex() > result.lastLogIndex());
            restart();
            return result;
        }

        void appendEntry(Runnable onAcknowledged) {
            addCallback(log.appendEntry(Longs.toByteArray(simulation.getRandom().nextLong())), result -> {
                acknowledgedIndex = Math.max(acknowledgedIndex, ((HashChain.State) result).appliedIndex());
                onAcknowledged.run();
            });
        }

        void checkRead() {
            long expectedIndex = getCommitIndex();
            addCallback(
                    log.confirmLeadership(),
                    _ -> checkState(
                            getAppliedIndex() >= expectedIndex,
                            "Safety violation: %s read before expectedIndex=%s",
                            this,
                            expectedIndex));
        }

        <R> CompletableFuture<R> sendRequest(Request<R> request) {
            return process.getRpc().call(getAddress(), request, Duration.ofSeconds(30));
        }

        /// Ignores expected failures, which promise nothing.
        <T> void addCallback(CompletableFuture<T> future, Consumer<T> onSuccess) {
            Futures.addCallback(future, process.getEnvironment().scheduler(), onSuccess, failure -> {
                if (failure.getCode() == ErrorCode.INTERNAL_ERROR) {
                    throw failure;
                }
            });
        }

        long getAppliedIndex() {
            return stateMachine.getAppliedIndex();
        }

        String getName() {
            return process.getName();
        }

        Address getAddress() {
            return process.getAddress();
        }

        @Override
        public String toString() {
            return "%s(appliedIndex=%d, leader=%s, %s)"
                    .formatted(
                            getName(),
                            getAppliedIndex(),
                            log.isLeader(),
                            log.findUnavailableReason().orElse("available"));
        }
    }
}
