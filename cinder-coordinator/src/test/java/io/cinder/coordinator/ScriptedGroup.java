package io.cinder.coordinator;

import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.coordinator.consensus.StateMachine;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.coordinator.machine.FirstEntries;
import io.cinder.coordinator.store.InMemoryStore;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transport.Address;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/// Three coordinators whose log commits at once on all members, and whose leader changes only when the test says so.
final class ScriptedGroup {
    record Member(SimulatedProcess process, KeyValueStore store, StateMachine stateMachine) {
        /// Returns the whole store as hexadecimal text.
        Map<String, String> dumpStore() {
            var entries = new TreeMap<String, String>();
            for (KeyValueStore.Keyspace keyspace : KeyValueStore.Keyspace.values()) {
                store.scanRange(keyspace, new byte[0], new byte[] {-1}, (key, value) -> {
                    entries.put(
                            keyspace + "/" + HexFormat.of().formatHex(key),
                            HexFormat.of().formatHex(value));
                    return true;
                });
            }
            return entries;
        }

        long countRecords(KeyValueStore.Keyspace... keyspaces) {
            var recordCount = new AtomicLong();
            for (KeyValueStore.Keyspace keyspace : keyspaces) {
                store.scanRange(keyspace, new byte[0], new byte[] {-1}, (_, _) -> {
                    recordCount.incrementAndGet();
                    return true;
                });
            }
            return recordCount.get();
        }
    }

    final List<Member> members = new ArrayList<>();

    private final Set<Member> failedMembers = new HashSet<>();
    private int leaderIndex;
    private long lastIndex;

    int requestedTransferCount;

    ScriptedGroup(Simulation simulation, CoordinatorConfig config, int featureLevel) {
        for (int index = 0; index < 3; index++) {
            SimulatedProcess process = simulation.addProcess("coordinator-" + (index + 1));
            var store = new InMemoryStore(process.getEnvironment().disk());
            var coordinator = new Coordinator(
                    process.getEnvironment(),
                    process.getRpc(),
                    store,
                    config,
                    process.getName(),
                    new PrometheusRegistry());
            members.add(new Member(process, store, coordinator.getStateMachine()));
            coordinator.start(new MemberLog(index));
        }
        if (featureLevel != FeatureLevel.SUPPORTED) {
            lastIndex = 1;
            members.forEach(member -> member.stateMachine().applyEntry(1, FirstEntries.encodeFirstEntry(featureLevel)));
        }
        getLeader().stateMachine().onLeadershipChange(true);
    }

    List<Address> getAddresses() {
        return members.stream().map(member -> member.process().getAddress()).toList();
    }

    Member getLeader() {
        return members.get(leaderIndex);
    }

    long getLastIndex() {
        return lastIndex;
    }

    /// Logs `command` without the checks that a leader makes before it proposes one.
    void applyCommand(Command<?> command) {
        byte[] entry = FirstEntries.encodeNextEntry(
                ClusterState.loadState(getLeader().store(), CoordinatorConfig.DEFAULT)
                        .processor(),
                command);
        lastIndex++;
        members.forEach(member -> member.stateMachine().applyEntry(lastIndex, entry));
    }

    void startEpoch() {
        lastIndex = 1L << 40;
        members.forEach(member -> member.stateMachine().startEpoch(lastIndex));
        electReloadedLeader();
    }

    void electLeader(int memberIndex) {
        getLeader().stateMachine().onLeadershipChange(false);
        leaderIndex = memberIndex;
        getLeader().stateMachine().onLeadershipChange(true);
    }

    /// Elects the next member after it has rebuilt its state from its store, as after a restart.
    void electReloadedLeader() {
        int memberIndex = (leaderIndex + 1) % members.size();
        members.get(memberIndex).stateMachine().reloadState();
        electLeader(memberIndex);
    }

    /// A member whose store fails applies no further entry. Any other failure would end every coordinator process. It
    /// must fail the test, also if only a leader task awaits the entry.
    private Object applyEntry(Member member, long logIndex, byte[] entry) {
        if (failedMembers.contains(member)) {
            return Empty.INSTANCE;
        }
        try {
            return member.stateMachine().applyEntry(logIndex, entry);
        } catch (RuntimeException failure) {
            if (failure.getCause() instanceof CinderException cause && KeyValueStore.isStoreFailure(cause)) {
                failedMembers.add(member);
                return Empty.INSTANCE;
            }
            member.process().getEnvironment().scheduler().execute(() -> {
                throw failure;
            });
            throw failure;
        }
    }

    private final class MemberLog implements ReplicatedLog {
        private final int memberIndex;

        MemberLog(int memberIndex) {
            this.memberIndex = memberIndex;
        }

        @Override
        public CompletableFuture<Object> appendEntry(byte[] entry) {
            return confirmLeadership().thenApply(_ -> {
                long logIndex = ++lastIndex;
                return members.stream()
                        .map(member -> applyEntry(member, logIndex, entry))
                        .toList()
                        .get(memberIndex);
            });
        }

        @Override
        public CompletableFuture<Void> confirmLeadership() {
            var confirmation = new CompletableFuture<Void>();
            members.get(memberIndex).process().getEnvironment().scheduler().schedule(Duration.ofMillis(1), () -> {
                if (memberIndex == leaderIndex) {
                    confirmation.complete(null);
                } else {
                    confirmation.completeExceptionally(new CinderException(ErrorCode.NOT_LEADER, "Not the leader"));
                }
            });
            return confirmation;
        }

        @Override
        public long getIndexOnAllMembers() {
            return Long.MAX_VALUE;
        }

        @Override
        public void transferLeadership(Address successor) {
            requestedTransferCount++;
            if (successor != null) {
                electLeader(getAddresses().indexOf(successor));
            }
        }

        @Override
        public Optional<Address> findLeaderAddress() {
            return Optional.of(getLeader().process().getAddress());
        }
    }
}
