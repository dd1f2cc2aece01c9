package io.cinder.coordinator.consensus;

import io.cinder.coordinator.consensus.microraft.CommitAwareStateMachine;
import io.cinder.coordinator.consensus.microraft.RaftNodeAdapter;
import io.cinder.protocol.transport.Address;
import io.cinder.testkit.Simulation;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// A bare MicroRaft node, member 0 of its group. The test plays the other members and fires the timers.
final class ScriptedRaftNode implements RaftNodeExecutor, Transport, CommitAwareStateMachine {
    static final int SNAPSHOT_INTERVAL = 20;

    final RaftNodeAdapter adapter;
    final List<Long> ownSnapshotIndexes = new ArrayList<>();
    LongConsumer applyListener = _ -> {};

    private final Simulation simulation = new Simulation(1);
    private final RaftTiming clock =
            new RaftTiming(simulation.addProcess("clock").getEnvironment().scheduler());
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final Map<RaftEndpoint, RaftMessage> lastMessages = new HashMap<>();

    ScriptedRaftNode(int voterCount) {
        adapter = RaftNodeAdapter.of(RaftNode.newBuilder()
                .setGroupId(RaftMessages.GROUP_ID)
                .setLocalEndpoint(getMember(0))
                .setInitialGroupMembers(List.copyOf(listMembers(voterCount)))
                .setConfig(RaftTiming.createConfigBuilder()
                        .setCommitCountToTakeSnapshot(SNAPSHOT_INTERVAL)
                        .build())
                .setExecutor(this)
                .setTransport(this)
                .setStateMachine(this)
                .setClock(clock)
                .build());
    }

    static GroupMember getMember(int memberIndex) {
        return new GroupMember("member-" + memberIndex, new Address("member", memberIndex), 0);
    }

    static List<GroupMember> listMembers(int memberCount) {
        return IntStream.range(0, memberCount)
                .mapToObj(ScriptedRaftNode::getMember)
                .toList();
    }

    /// Starts the node, which asks for pre-votes.
    void startNode() {
        var _ = adapter.getApi().start();
        runTasks();
    }

    /// Starts the node, and makes it the leader of term 1 with one uncommitted entry.
    void electNode() {
        startNode();
        grantVotes(/* preVote= */ true);
        grantVotes(/* preVote= */ false);
    }

    void grantVotes(boolean preVote) {
        for (int index = 1; index < adapter.getApi().getInitialMembers().getMajorityQuorumSize(); index++) {
            receivePayload(index, 1, new RaftEnvelope.Vote(preVote, /* granted= */ true));
        }
    }

    void appendEntriesThrough(long lastIndex) {
        for (long index = adapter.getLastIndex(); index < lastIndex; index++) {
            var _ = adapter.getApi().replicate(new RaftEntry.Application(new byte[0]));
        }
        runTasks();
    }

    void acknowledgeEntries(int memberIndex, long matchIndex) {
        receivePayload(
                memberIndex,
                adapter.getTerm(),
                new RaftEnvelope.AppendSuccess(
                        matchIndex, getLastRequest(memberIndex).sequence()));
    }

    void receivePayload(int memberIndex, int term, RaftEnvelope.Payload payload) {
        adapter.getApi().handle(RaftMessages.toMessage(getMember(memberIndex), term, payload));
        runTasks();
    }

    RaftEnvelope.Payload getLastPayload(int memberIndex) {
        return RaftMessages.toPayload(
                lastMessages.get(getMember(memberIndex)), adapter.getLastIndex(), Integer.MAX_VALUE);
    }

    RaftEnvelope.AppendEntries getLastRequest(int memberIndex) {
        return (RaftEnvelope.AppendEntries) getLastPayload(memberIndex);
    }

    /// Advances the clock past the heartbeat timeout, without firing any timer, and returns its time.
    long exceedHeartbeatTimeout() {
        long startMillis = clock.millis();
        while (clock.getAgeNanos(startMillis) <= RaftTiming.HEARTBEAT_TIMEOUT.toNanos()) {
            simulation.runFor(RaftTiming.HEARTBEAT_PERIOD);
        }
        return clock.millis();
    }

    void fireTimers(Predicate<Runnable> isDue) {
        timers.stream().filter(isDue).forEach(tasks::add);
        timers.removeIf(isDue);
        runTasks();
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void submit(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        timers.add(task);
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        lastMessages.put(target, message);
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    @Override
    public Object runOperation(long logIndex, Object operation) {
        applyListener.accept(logIndex);
        return operation;
    }

    @Override
    public void onInternalCommit(long logIndex) {
        applyListener.accept(logIndex);
    }

    @Override
    public void takeSnapshot(long logIndex, Consumer<Object> chunkConsumer) {
        ownSnapshotIndexes.add(logIndex);
        chunkConsumer.accept(logIndex);
    }

    @Override
    public void installSnapshot(long logIndex, List<Object> chunks) {
        throw new UnsupportedOperationException("No test sends a snapshot");
    }

    @Override
    public Object getNewTermOperation() {
        return new RaftEntry.TermStart();
    }
}
