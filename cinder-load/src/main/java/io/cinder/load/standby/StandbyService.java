package io.cinder.load.standby;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.load.transaction.TransactionFactory;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.standby.RoundId;
import io.cinder.protocol.standby.RunRound;
import io.cinder.protocol.standby.SourceClient;
import io.cinder.protocol.standby.Standby;
import io.cinder.protocol.transport.Address;
import io.cinder.storage.replica.ReplicaReader;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/// Answers a node's requests as a member of a standby's cluster, and of a source's. It belongs to the event loop.
public final class StandbyService {
    private final NodeContext node;
    private final TransactionFactory transactions;
    private final SourceRowService sourceRows;
    private final PolledTasks<RoundId, Empty> rounds;
    private final PolledTasks<UUID, CopyRows.Status> copies;
    private final Map<DatabaseId, Long> lastRoundNumbers = new HashMap<>();
    private final Map<List<Address>, SourceClient> sources = new HashMap<>();

    public StandbyService(
            NodeContext node, TransactionFactory transactions, ReplicaReader replicas, PrometheusRegistry registry) {
        this.node = node;
        this.transactions = transactions;
        sourceRows = new SourceRowService(node, replicas, registry);
        rounds = new PolledTasks<>(node.environment().scheduler());
        copies = new PolledTasks<>(node.environment().scheduler());
    }

    public void registerHandlers() {
        node.rpc().registerHandler(FetchRows.class, sourceRows::fetchRows);
        node.rpc()
                .registerHandler(
                        CopyRows.class,
                        task -> copies.pollTask(
                                task.taskId(),
                                CopyRows.Status.RUNNING,
                                checkActive -> new TabletCopy(node, task, checkActive).copyRows(transactions)));
        node.rpc()
                .registerHandler(
                        RunRound.class,
                        request -> rounds.pollTask(
                                request.standby().getRoundId(),
                                Empty.INSTANCE,
                                checkActive -> runRound(request, checkActive)));
    }

    private CompletableFuture<Empty> runRound(RunRound request, Runnable checkActive) {
        Standby standby = request.standby();
        // A second run of one round would read another snapshot, and mix its labels with those of the first.
        if (!node.incarnation().equals(standby.round().driver())
                || standby.round().number() <= lastRoundNumbers.getOrDefault(standby.databaseId(), 0L)) {
            throw new CinderException(
                    ErrorCode.TRANSACTION_ABORTED, "The driver of the round has restarted or given up");
        }
        lastRoundNumbers.put(standby.databaseId(), standby.round().number());
        SourceClient source = sources.computeIfAbsent(
                standby.addresses(),
                addresses -> new SourceClient(node.environment().scheduler(), node.rpc(), addresses));
        return new RoundDriver(node, request, source, checkActive).runRound();
    }
}
