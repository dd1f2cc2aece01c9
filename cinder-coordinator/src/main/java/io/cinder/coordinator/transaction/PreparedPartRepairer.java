package io.cinder.coordinator.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.HeartbeatTracker;
import io.cinder.coordinator.node.NodeRecord;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.placement.TabletPlacement;
import io.cinder.coordinator.publish.PreparedParts;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transaction.TabletManifest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps the pending segments of prepared transactions on every current and incoming replica. Confined to the event
/// loop.
///
/// No publish event tells a replica that it lacks them. So the leader sends it the manifest, as a loader would, and
/// the replica pulls the segments from its peers. A confirmation holds until the node restarts or reports a loss.
public final class PreparedPartRepairer implements LeaderTask, PreparedParts {
    private static final Logger LOG = LoggerFactory.getLogger(PreparedPartRepairer.class);

    /// Like the repair of committed versions, this waits for bytes in flight. Most transactions commit sooner.
    private static final long REPAIR_DELAY_MILLIS = 1000;

    /// A pull that takes longer continues on the node, and the next request joins it.
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /// Bounds the requests that a paused node accumulates.
    private static final int MAX_REQUESTS_PER_NODE = 64;

    /// A replica that holds its part has confirmed it at this age: the delay, one pass interval, and a response.
    private static final long MAX_UNCONFIRMED_AGE_MILLIS = 3 * REPAIR_DELAY_MILLIS;

    /// @param lossCount what the node had reported before the request, so that any later loss voids the confirmation
    private record Confirmation(NodeIncarnation node, long lossCount, TabletId tabletId) {}

    private final Scheduler scheduler;
    private final Rpc rpc;
    private final NodeRegistry nodes;
    private final TabletDirectory tablets;
    private final OpenTransactions transactions;
    private final HeartbeatTracker heartbeats;
    private final SetMultimap<TransactionId, Confirmation> confirmations = HashMultimap.create();
    private final SetMultimap<NodeId, TransactionId> runningRequests = HashMultimap.create();
    private final Map<NodeId, Queue<Prepare>> queuedRequests = new HashMap<>();
    private long nextPassMillis;

    public PreparedPartRepairer(
            Scheduler scheduler,
            Rpc rpc,
            NodeRegistry nodes,
            TabletDirectory tablets,
            OpenTransactions transactions,
            HeartbeatTracker heartbeats) {
        this.scheduler = scheduler;
        this.rpc = rpc;
        this.nodes = nodes;
        this.tablets = tablets;
        this.transactions = transactions;
        this.heartbeats = heartbeats;
    }

    public static void registerTask(
            HandlerRegistry handlers, NodeRegistry nodes, TabletDirectory tablets, OpenTransactions transactions) {
        handlers.addLeaderService(
                PreparedPartRepairer.class,
                term -> new PreparedPartRepairer(
                        term.environment().scheduler(),
                        term.rpc(),
                        nodes,
                        tablets,
                        transactions,
                        term.getService(HeartbeatTracker.class)));
        handlers.addLeaderService(PreparedParts.class, term -> term.getService(PreparedPartRepairer.class));
        handlers.addLeaderTask(term -> term.getService(PreparedPartRepairer.class));
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        if (logTimeMillis >= nextPassMillis) {
            nextPassMillis = logTimeMillis + REPAIR_DELAY_MILLIS;
            confirmations
                    .keySet()
                    .removeIf(id -> transactions.findTransaction(id).isEmpty());
            queuedRequests.clear();
            transactions.getTransactions().stream()
                    .filter(transaction ->
                            transaction.isPrepared() && getAgeMillis(transaction, logTimeMillis) >= REPAIR_DELAY_MILLIS)
                    .forEach(this::repairParts);
        }
        return List.of();
    }

    @Override
    public boolean holdsParts(NodeId nodeId, TabletId tabletId, long logIndex) {
        return transactions
                .streamTwoPhase(getTablet(tabletId).getTableDescriptor().id())
                .filter(transaction -> transaction.isPrepared()
                        && requireNonNull(transaction.twoPhase()).changeIndex() <= logIndex)
                .filter(transaction -> !isConfirmed(transaction.id(), nodeId, tabletId))
                .flatMap(transaction -> transaction.getRecordedManifests().stream())
                .noneMatch(manifest -> manifest.tabletId().equals(tabletId));
    }

    @Override
    public SetMultimap<NodeId, TabletId> findTabletsWithMissingParts(long logTimeMillis) {
        SetMultimap<NodeId, TabletId> tabletIds = HashMultimap.create();
        for (OpenTransaction transaction :
                Iterables.filter(transactions.getTransactions(), OpenTransaction::isPrepared)) {
            boolean isOverdue = getAgeMillis(transaction, logTimeMillis) >= MAX_UNCONFIRMED_AGE_MILLIS;
            long prepareIndex = requireNonNull(transaction.twoPhase()).changeIndex();
            findUnconfirmedParts(transaction).forEach((nodeId, parts) -> {
                if (isOverdue || prepareIndex <= nodes.getNode(nodeId).changeIndex()) {
                    parts.forEach(part -> tabletIds.put(nodeId, part.manifest().tabletId()));
                }
            });
        }
        return tabletIds;
    }

    private static long getAgeMillis(OpenTransaction transaction, long logTimeMillis) {
        return logTimeMillis - requireNonNull(transaction.twoPhase()).changeLogTimeMillis();
    }

    private Map<NodeId, List<Prepare.Confirmation>> findUnconfirmedParts(OpenTransaction transaction) {
        Map<NodeId, List<Prepare.Confirmation>> partsByNode = new TreeMap<>();
        for (TabletManifest manifest : transaction.getRecordedManifests()) {
            TabletPlacement placement = getTablet(manifest.tabletId()).getPlacement();
            TabletDescriptor tablet = placement.toDescriptor();
            for (NodeId nodeId : Iterables.concat(tablet.replicaNodeIds(), tablet.incomingNodeIds())) {
                if (!isConfirmed(transaction.id(), nodeId, tablet.id())) {
                    partsByNode
                            .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                            .add(new Prepare.Confirmation(manifest, placement.getHolderNodeIds()));
                }
            }
        }
        return partsByNode;
    }

    private void repairParts(OpenTransaction transaction) {
        findUnconfirmedParts(transaction).forEach((nodeId, parts) -> {
            NodeRecord node = nodes.getNode(nodeId);
            if (node.isAlive() && !runningRequests.containsEntry(nodeId, transaction.id())) {
                queuedRequests
                        .computeIfAbsent(nodeId, _ -> new ArrayDeque<>())
                        .add(new Prepare(transaction.id(), List.of(), parts));
                sendNextRequest(node);
            }
        });
    }

    private void sendNextRequest(NodeRecord node) {
        Set<TransactionId> running = runningRequests.get(node.getId());
        Queue<Prepare> queue = queuedRequests.get(node.getId());
        if (queue == null || queue.isEmpty() || running.size() >= MAX_REQUESTS_PER_NODE) {
            return;
        }
        Prepare request = queue.remove();
        TransactionId id = request.transactionId();
        long lossCount = heartbeats.getPendingLossCount(node.getId());
        running.add(id);
        Futures.addCallback(
                rpc.call(node.descriptor().address(), request, REQUEST_TIMEOUT)
                        .whenComplete((_, _) -> running.remove(id)),
                scheduler,
                response -> {
                    // A deferred part is whole too: only its commit waits for compaction.
                    Iterables.concat(
                                    Lists.transform(response.confirmedTablets(), Prepare.ConfirmedTablet::tabletId),
                                    response.deferredTabletIds())
                            .forEach(tabletId -> confirmations.put(
                                    id, new Confirmation(response.incarnation(), lossCount, tabletId)));
                    sendNextRequest(node);
                },
                failure -> LOG.debug(
                        "nodeId={} did not confirm transactionId={}: {}", node.getId(), id, failure.getMessage()));
    }

    private boolean isConfirmed(TransactionId id, NodeId nodeId, TabletId tabletId) {
        return confirmations.containsEntry(
                id,
                new Confirmation(
                        nodes.getNode(nodeId).descriptor().incarnation(),
                        heartbeats.getPendingLossCount(nodeId),
                        tabletId));
    }

    private TabletState getTablet(TabletId tabletId) {
        return tablets.findTablet(tabletId).orElseThrow();
    }
}
