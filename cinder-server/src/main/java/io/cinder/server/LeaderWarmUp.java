package io.cinder.server;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.cinder.coordinator.Coordinator;
import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.coordinator.consensus.StateMachine;
import io.cinder.coordinator.machine.CoordinatorConfig;
import io.cinder.coordinator.store.KeyValueStore;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.system.PooledWorkers;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.ProbeLeader;
import io.cinder.protocol.ddl.CreateDatabase;
import io.cinder.protocol.ddl.CreateTable;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.rpc.TransportRpc;
import io.cinder.protocol.transaction.BeginAndCommit;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.NettyScheduler;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.protocol.transport.Transport;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Leads a scratch cluster in memory for a moment, on a thread of its own. It uses no disk and no socket.
///
/// A member that leads for the first time would otherwise link about 300 lambdas while all pushes wait for it. Only
/// running the code links them.
final class LeaderWarmUp {
    private static final Address ADDRESS = new Address("warm-up", 1);
    private static final String NAME = "warm_up";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Scheduler scheduler;
    private final Rpc rpc;
    private final CompletableFuture<?> failure;

    private LeaderWarmUp(Environment environment, CompletableFuture<?> failure) {
        this.scheduler = environment.scheduler();
        this.rpc = new TransportRpc(scheduler, new DroppingTransport(), environment.random());
        this.failure = failure;
    }

    /// Blocks for about a second.
    static void runLeader(Environment process) {
        var failure = new CompletableFuture<Void>();
        try (var scheduler = new NettyScheduler("warm-up", failure::completeExceptionally);
                var workers = new PooledWorkers(scheduler, 1)) {
            var environment = new Environment(
                    scheduler, workers, process.disk(), process.wallClock(), new SplittableRandom(), process.memory());
            var warmUp = new LeaderWarmUp(environment, failure);
            warmUp.awaitStep(() -> warmUp.startCoordinator(environment));
            warmUp.sendRequests();
            // Each periodic task has its first pass.
            warmUp.awaitStep(() -> Futures.completeAfter(
                    scheduler, CoordinatorConfig.DEFAULT.taskInterval().multipliedBy(2)));
        }
    }

    private CompletableFuture<Empty> startCoordinator(Environment environment) {
        var coordinator = new Coordinator(
                environment, rpc, new MapStore(), CoordinatorConfig.DEFAULT, NAME, new PrometheusRegistry());
        StateMachine stateMachine = coordinator.getStateMachine();
        coordinator.start(new LocalLog(scheduler, stateMachine));
        stateMachine.onLeadershipChange(true);
        return CompletableFuture.completedFuture(Empty.INSTANCE);
    }

    private void sendRequests() {
        callLeader(new ProbeLeader(null));
        NodeIncarnation node = callLeader(
                        new RegisterNode(UUID.randomUUID(), null, NAME, ADDRESS, 1, NAME, 0, FeatureLevel.SUPPORTED))
                .incarnation();
        callLeader(Heartbeat.ofEmptyNode(node, 1, 0, 0));
        callLeader(new CreateDatabase(UUID.randomUUID(), NAME, false));
        var schema =
                new TableSchema(1, List.of(new Column(0, NAME, DataType.INT, false)), List.of(0), List.of(0), 1, null);
        callLeader(new CreateTable(UUID.randomUUID(), NAME, new TableDefinition(NAME, schema, 1, Map.of()), false));
        TableDescriptor table = requireNonNull(
                        callLeader(new ReadSnapshot(0, 0, List.of())).catalog())
                .getTable(NAME, NAME);
        var begin = new BeginTransaction(node, 1, table.id(), new Label(NAME), NAME, TIMEOUT, LoadSource.PUSH);
        TransactionId id = ((BeginTransaction.Started)
                        callLeader(new ReserveTransaction(begin)).outcome())
                .transactionId();
        CommitTransaction.Response response = callLeader(new BeginAndCommit(
                new DeferredBegin(id, table.databaseId(), List.of(schema.version()), begin),
                new CommitTransaction(
                        id, table.id(), begin.label(), 1, Fingerprint.NONE, LoadCounters.ZERO, List.of(), List.of())));
        checkState(response instanceof CommitTransaction.Committed, "The commit of the warm-up got %s", response);
        callLeader(new ReadSnapshot(0, 0, List.of(new ReadSnapshot.KnownTable(table.id(), 0))));
    }

    @CanIgnoreReturnValue
    private <R> R callLeader(LeaderRequest<R> request) {
        return awaitStep(() -> rpc.call(ADDRESS, request, TIMEOUT));
    }

    @CanIgnoreReturnValue
    private <T extends @Nullable Object> T awaitStep(Supplier<CompletableFuture<T>> step) {
        CompletableFuture<T> result = Futures.callOnEventLoop(scheduler, step);
        CompletableFuture.anyOf(result, failure).join();
        return result.join();
    }

    /// Commits each entry at once.
    private static final class LocalLog implements ReplicatedLog {
        private final Scheduler scheduler;
        private final StateMachine stateMachine;
        private long lastIndex;

        LocalLog(Scheduler scheduler, StateMachine stateMachine) {
            this.scheduler = scheduler;
            this.stateMachine = stateMachine;
        }

        @Override
        public CompletableFuture<Object> appendEntry(byte[] entry) {
            return CompletableFuture.supplyAsync(() -> stateMachine.applyEntry(++lastIndex, entry), scheduler);
        }

        @Override
        public CompletableFuture<Void> confirmLeadership() {
            return CompletableFuture.allOf();
        }

        @Override
        public long getIndexOnAllMembers() {
            return lastIndex;
        }

        @Override
        public void transferLeadership(@Nullable Address successor) {}

        @Override
        public Optional<Address> findLeaderAddress() {
            return Optional.of(ADDRESS);
        }
    }

    /// Requests to the local address need no frames, and no other process exists.
    private static final class DroppingTransport implements Transport {
        @Override
        public Address getLocalAddress() {
            return ADDRESS;
        }

        @Override
        public void setListener(Listener listener) {}

        @Override
        public void sendFrame(Address destination, TrafficClass trafficClass, List<ByteBuffer> parts) {}
    }

    private static final class MapStore implements KeyValueStore {
        private final Map<Keyspace, NavigableMap<byte[], byte[]>> keyspaces = new ConcurrentHashMap<>();

        @Override
        public byte @Nullable [] getValue(Keyspace keyspace, byte[] key) {
            return getEntries(keyspace).get(key);
        }

        @Override
        public void scanRange(Keyspace keyspace, byte[] fromKey, byte[] toKey, EntryVisitor visitor) {
            var _ = getEntries(keyspace).tailMap(fromKey).entrySet().stream()
                    .allMatch(entry -> Arrays.compareUnsigned(entry.getKey(), toKey) < 0
                            && visitor.visitEntry(entry.getKey(), entry.getValue()));
        }

        @Override
        public void writeBatch(List<Mutation> mutations) {
            mutations.forEach(change -> getEntries(change.keyspace()).compute(change.key(), (_, _) -> change.value()));
        }

        private NavigableMap<byte[], byte[]> getEntries(Keyspace keyspace) {
            return keyspaces.computeIfAbsent(keyspace, _ -> new ConcurrentSkipListMap<>(Arrays::compareUnsigned));
        }
    }
}
