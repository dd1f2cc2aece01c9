package io.cinder.load.push;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.load.TestRows;
import io.cinder.protocol.coordinator.ProbeLeader;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.DatabaseDescriptor;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.AddTargets;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.CreatePartitions;
import io.cinder.protocol.transaction.GetLabelState;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.ReserveTransaction;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/// Answers a loader's requests for one table from memory, and records them.
final class FakeCoordinator {
    private static final DatabaseId DATABASE_ID = new DatabaseId(1);
    private static final TableId TABLE_ID = new TableId(2);
    static final TableDescriptor TABLE = new TableDescriptor(TABLE_ID, DATABASE_ID, TestRows.TABLE);
    private static final Catalog CATALOG = new Catalog(
            1, List.of(new DatabaseDescriptor(DATABASE_ID, "test")), List.of(TABLE), FeatureLevel.SUPPORTED, List.of());

    final Map<NodeId, NodeDescriptor> nodes = new TreeMap<>();
    final Map<TransactionId, BeginTransaction> openTransactions = new TreeMap<>();
    final Map<Label, CommitTransaction> commits = new LinkedHashMap<>();
    boolean losesCommitResponses;

    private final Map<BeginTransaction, TransactionId> transactionIds = new HashMap<>();

    FakeCoordinator(Rpc rpc) {
        addHandler(
                rpc,
                ReadSnapshot.class,
                request -> new ReadSnapshot.Response(
                        1,
                        CATALOG,
                        1,
                        List.copyOf(nodes.values()),
                        request.tables().stream()
                                .map(table -> new ReadSnapshot.TableDelta(
                                        table.tableId(), 1, null, List.of(), null, 0, List.of()))
                                .toList(),
                        0));
        addHandler(rpc, ProbeLeader.class, _ -> Empty.INSTANCE);
        addHandler(rpc, BeginTransaction.class, this::beginTransaction);
        addHandler(
                rpc,
                ReserveTransaction.class,
                request -> new ReserveTransaction.Response(beginTransaction(request.begin()), false));
        addHandler(rpc, AddTargets.class, _ -> new AddTargets.Response(List.of(1L)));
        addHandler(rpc, CreatePartitions.class, this::createPartitions);
        addHandler(
                rpc,
                GetLabelState.class,
                request -> commits.containsKey(request.label())
                        ? new GetLabelState.Response(LabelState.VISIBLE, getLoad(request.label()))
                        : new GetLabelState.Response(LabelState.UNKNOWN, null));
        addHandler(rpc, AbortTransaction.class, request -> {
            openTransactions.remove(request.transactionId());
            return Empty.INSTANCE;
        });
        rpc.registerHandler(CommitTransaction.class, request -> {
            CommitTransaction.Response response = commitTransaction(request);
            return losesCommitResponses ? new CompletableFuture<>() : CompletableFuture.completedFuture(response);
        });
    }

    private static <R, Q extends Request<R>> void addHandler(Rpc rpc, Class<Q> type, Function<Q, R> handler) {
        rpc.registerHandler(type, handler.andThen(CompletableFuture::completedFuture));
    }

    private BeginTransaction.Response beginTransaction(BeginTransaction request) {
        if (commits.containsKey(request.label())) {
            return new BeginTransaction.LabelCommitted(getLoad(request.label()));
        }
        TransactionId id = transactionIds.computeIfAbsent(request, _ -> new TransactionId(transactionIds.size()));
        openTransactions.put(id, request);
        return new BeginTransaction.Started(
                id,
                List.of(1L),
                openTransactions.entrySet().stream()
                        .filter(open -> !open.getKey().equals(id)
                                && open.getValue().label().equals(request.label()))
                        .map(open -> new BeginTransaction.Attempt(
                                open.getKey(), open.getValue().loader().nodeId()))
                        .toList());
    }

    private CreatePartitions.Response createPartitions(CreatePartitions request) {
        if (!openTransactions.containsKey(request.transactionId())) {
            throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The transaction is closed");
        }
        List<NodeId> replicaNodeIds = nodes.keySet().stream().limit(3).toList();
        return new CreatePartitions.Response(request.partitionKeys().stream()
                .map(key -> new PartitionDescriptor(
                        new PartitionId(key),
                        key,
                        LongStream.range(key, key + 4)
                                .mapToObj(id -> new TabletDescriptor(new TabletId(id), replicaNodeIds, List.of()))
                                .toList()))
                .toList());
    }

    private CommitTransaction.Response commitTransaction(CommitTransaction request) {
        if (!commits.containsKey(request.label())) {
            if (!openTransactions.containsKey(request.transactionId())) {
                return new CommitTransaction.Aborted("The transaction is closed");
            }
            if (request.acknowledgements().stream()
                    .map(CommitTransaction.Acknowledgement::node)
                    .anyMatch(node -> !nodes.get(node.nodeId()).incarnation().equals(node))) {
                return new CommitTransaction.StaleAcknowledgements();
            }
            commits.put(request.label(), request);
            openTransactions.values().removeIf(open -> open.label().equals(request.label()));
        }
        CommittedLoad load = getLoad(request.label());
        return load.transactionId().equals(request.transactionId())
                ? new CommitTransaction.Committed(1)
                : new CommitTransaction.LabelCommitted(load);
    }

    private CommittedLoad getLoad(Label label) {
        CommitTransaction commit = commits.get(label);
        return new CommittedLoad(
                commit.transactionId(),
                TABLE_ID,
                commit.fingerprint(),
                1,
                commit.counters().loadedRowCount(),
                false,
                false);
    }
}
