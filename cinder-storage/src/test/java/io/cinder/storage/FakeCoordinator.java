package io.cinder.storage;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.ReplicaId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.MergeFunction;
import io.cinder.core.schema.MergeRule;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.coordinator.ProbeLeader;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.GetIncarnationNumber;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.membership.NodeMembership;
import io.cinder.protocol.membership.NodeState;
import io.cinder.protocol.membership.RegisterNode;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.publish.PollPublishes;
import io.cinder.protocol.publish.PublishEvent;
import io.cinder.protocol.publish.ReadBindingRecords;
import io.cinder.protocol.publish.ReadNodeAssignments;
import io.cinder.protocol.publish.ReplicaAssignment;
import io.cinder.protocol.publish.ReportReplicas;
import io.cinder.protocol.publish.ResolvePendingParts;
import io.cinder.protocol.publish.VersionBinding;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// The coordinator's side of the storage protocols, for one table whose tablets are on every node.
final class FakeCoordinator {
    static final TableSchema SCHEMA =
            new TableSchema(1, List.of(new Column(0, "id", DataType.BIGINT, false)), List.of(0), List.of(0), 1, null);

    /// It has no key, so a merge adds all rows up to one.
    static final TableSchema AGGREGATE_SCHEMA = new TableSchema(1, SCHEMA.columns(), List.of(), List.of(), 1, null)
            .withMergeRule(MergeRule.aggregate(Map.of(0, MergeFunction.SUM)));

    private static final int PAGE_RECORD_COUNT = 5;
    private static final Duration POLL_CHECK_INTERVAL = Duration.ofMillis(5);

    private final Scheduler scheduler;
    private final TableDescriptor table;
    private final List<NodeId> nodeIds;
    private final Map<NodeId, NodeDescriptor> nodes = new TreeMap<>();
    private final Map<UUID, NodeIncarnation> incarnationsByNonce = new HashMap<>();
    private final Map<TabletId, Long> tabletVersions = new TreeMap<>();
    /// The event with log index `n` is element `n - 1`.
    private final List<PublishEvent> events = new ArrayList<>();
    private final NavigableMap<Long, PublishEvent.TransactionCommitted> retainedCommits = new TreeMap<>();
    private final Map<NodeId, Sizes> sizes = new HashMap<>();
    private final Map<NodeId, Report> reports = new TreeMap<>();
    private final Set<TransactionId> openTransactions = new HashSet<>();
    private final Set<TransactionId> abortedTransactions = new HashSet<>();
    private ClusterIdentity cluster = new ClusterIdentity(new UUID(0, 1), 0);
    private Map<TabletId, Long> sharedVersions = Map.of();
    private Map<TableId, Long> minCheckpointPositions = Map.of();
    private long transactionCount;
    private int truncatedIndex;
    private int featureLevel = FeatureLevel.SUPPORTED;

    FakeCoordinator(SimulatedProcess process, List<NodeId> nodeIds, TableSchema schema) {
        this.table = new TableDescriptor(
                new TableId(1), new DatabaseId(1), new TableDefinition("test", schema, 3, Map.of()));
        this.scheduler = process.getEnvironment().scheduler();
        this.nodeIds = nodeIds;
        Rpc rpc = process.getRpc();
        registerHandler(rpc, ProbeLeader.class, _ -> Empty.INSTANCE);
        registerHandler(rpc, GetIncarnationNumber.class, _ -> new GetIncarnationNumber.Response(0));
        registerHandler(rpc, RegisterNode.class, this::registerNode);
        registerHandler(rpc, Heartbeat.class, this::handleHeartbeat);
        registerHandler(rpc, ReportReplicas.class, _ -> Empty.INSTANCE);
        registerHandler(rpc, ReadNodeAssignments.class, this::readAssignments);
        registerHandler(rpc, ReadBindingRecords.class, this::readBindingRecords);
        registerHandler(rpc, ResolvePendingParts.class, this::resolveParts);
        registerHandler(
                rpc,
                ReadSnapshot.class,
                _ -> new ReadSnapshot.Response(
                        events.size(),
                        new Catalog(1, List.of(), List.of(), featureLevel, List.of()),
                        incarnationsByNonce.size(),
                        List.copyOf(nodes.values()),
                        List.of(),
                        cluster.epoch()));
        rpc.registerHandler(PollPublishes.class, request -> {
            var response = new CompletableFuture<PollPublishes.Response>();
            answerPoll((int) request.afterIndex(), request.maxWait(), response);
            return response;
        });
    }

    void createTablets(List<TabletId> tabletIds) {
        tabletIds.forEach(tabletId -> tabletVersions.put(tabletId, 0L));
        events.add(new PublishEvent.ReplicasAssigned(table, createAssignments(tabletIds)));
    }

    void removeTablet(TabletId tabletId) {
        tabletVersions.remove(tabletId);
        events.add(new PublishEvent.ReplicasRemoved(List.of(tabletId)));
    }

    TransactionId beginTransaction() {
        var transactionId = new TransactionId(++transactionCount);
        openTransactions.add(transactionId);
        return transactionId;
    }

    /// Aborts a transaction, and keeps the record of that.
    void recordAbort(TransactionId transactionId) {
        abortTransaction(transactionId);
        abortedTransactions.add(transactionId);
    }

    void abortTransaction(TransactionId transactionId) {
        openTransactions.remove(transactionId);
    }

    void commitTransaction(TransactionId transactionId, List<TabletManifest> manifests) {
        openTransactions.remove(transactionId);
        var commit = new PublishEvent.TransactionCommitted(
                transactionId,
                manifests.stream()
                        .map(manifest ->
                                new VersionBinding(manifest, tabletVersions.merge(manifest.tabletId(), 1L, Long::sum)))
                        .toList());
        events.add(commit);
        retainedCommits.put((long) events.size(), commit);
    }

    boolean isCurrent(NodeIncarnation incarnation) {
        return nodes.get(incarnation.nodeId()).incarnation().equals(incarnation);
    }

    /// Acts like the end of a purge, which all existing checkpoints precede.
    void releaseRemovals() {
        events.add(new PublishEvent.TableAltered(table));
        minCheckpointPositions = Map.of(table.id(), (long) events.size());
    }

    void truncateEvents() {
        truncatedIndex = events.size();
    }

    void setFeatureLevel(int featureLevel) {
        this.featureLevel = featureLevel;
    }

    void replaceClusterId() {
        cluster = new ClusterIdentity(new UUID(0, 2), 0);
    }

    /// Acts like a recovery that lost the versions of `tabletId` after `version`.
    void startEpoch(TabletId tabletId, long version) {
        cluster = new ClusterIdentity(cluster.clusterId(), cluster.epoch() + 1);
        tabletVersions.put(tabletId, version);
        sharedVersions = new TreeMap<>(tabletVersions);
        retainedCommits.clear();
    }

    /// Acts like a restart of every coordinator with an old disk.
    void forgetVersionsAfter(TabletId tabletId, long version) {
        tabletVersions.put(tabletId, version);
        retainedCommits.clear();
    }

    int getRetainedCommitCount() {
        return retainedCommits.size();
    }

    long sumReportedSizes(int nodeIndex) {
        return sizes.get(new NodeId(nodeIndex)).bytesByTablet().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /// Acts like a newly elected leader.
    void discardReportedSizes() {
        sizes.clear();
    }

    Map<TabletId, Long> getReportedGaps(int nodeIndex) {
        return reports.get(new NodeId(nodeIndex)).gaps();
    }

    private static <R, Q extends Request<R>> void registerHandler(Rpc rpc, Class<Q> type, Function<Q, R> handler) {
        rpc.registerHandler(
                type, request -> CompletableFuture.completedFuture(request).thenApply(handler));
    }

    private RegisterNode.Response registerNode(RegisterNode request) {
        if (request.knownCluster() != null
                && !request.knownCluster().clusterId().equals(cluster.clusterId())) {
            throw new CinderException(ErrorCode.IDENTITY_MISMATCH, "The disk belongs to another cluster");
        }
        var nodeId = new NodeId(Integer.parseInt(request.name().replace("node-", "")));
        long startCount = incarnationsByNonce.values().stream()
                .filter(earlier -> earlier.nodeId().equals(nodeId))
                .count();
        var incarnation = new NodeIncarnation(nodeId, startCount + 1);
        if (incarnationsByNonce.putIfAbsent(request.startNonce(), incarnation) == null) {
            nodes.put(
                    nodeId,
                    new NodeDescriptor(
                            incarnation,
                            request.name(),
                            request.address(),
                            0,
                            "",
                            NodeState.ALIVE,
                            NodeMembership.ACTIVE));
            reports.remove(nodeId);
            events.add(new PublishEvent.TableAltered(table));
        }
        return new RegisterNode.Response(cluster, incarnationsByNonce.get(request.startNonce()));
    }

    private Heartbeat.Response handleHeartbeat(Heartbeat heartbeat) {
        if (!isCurrent(heartbeat.incarnation())) {
            throw new CinderException(ErrorCode.STALE_INCARNATION, "A later incarnation has registered");
        }
        Report previous = reports.getOrDefault(heartbeat.incarnation().nodeId(), new Report(0, 0, Map.of()));
        long baseSequenceNumber = heartbeat.gaps().baseSequenceNumber();
        boolean applicable = heartbeat.sequenceNumber() > previous.sequenceNumber()
                && (baseSequenceNumber == 0 || baseSequenceNumber == previous.sequenceNumber());
        if (applicable) {
            Map<TabletId, Long> gaps = new HashMap<>(baseSequenceNumber == 0 ? Map.of() : previous.gaps());
            heartbeat.gaps().changed().forEach(gap -> gaps.put(gap.tabletId(), gap.contiguousVersion()));
            heartbeat.gaps().closed().forEach(gaps::remove);
            reports.put(
                    heartbeat.incarnation().nodeId(),
                    new Report(heartbeat.sequenceNumber(), heartbeat.durableIndex(), gaps));
            retainedCommits
                    .entrySet()
                    .removeIf(entry -> entry.getValue().bindings().stream()
                            .allMatch(binding -> isDurableOnMajority(entry.getKey(), binding)));
        }
        NodeId nodeId = heartbeat.incarnation().nodeId();
        Sizes known = sizes.computeIfAbsent(nodeId, _ -> new Sizes(heartbeat.sequenceNumber(), new HashMap<>()));
        heartbeat.sizes().changed().forEach(size -> known.bytesByTablet().put(size.tabletId(), size.sizeBytes()));
        long fullReport = heartbeat.sizes().fullReportSequenceNumber();
        return new Heartbeat.Response(
                !applicable,
                incarnationsByNonce.size(),
                null,
                fullReport != 0 && fullReport < known.firstSequenceNumber(),
                events.size(),
                /* hasNoRoutineTasks= */ true,
                List.of(),
                null);
    }

    private boolean isDurableOnMajority(long commitIndex, VersionBinding binding) {
        long durableCount = reports.values().stream()
                .filter(report -> report.durableIndex() >= commitIndex
                        && report.gaps().getOrDefault(binding.manifest().tabletId(), Long.MAX_VALUE)
                                >= binding.version())
                .count();
        return durableCount > nodeIds.size() / 2;
    }

    private ReadNodeAssignments.Response readAssignments(ReadNodeAssignments request) {
        return new ReadNodeAssignments.Response(
                events.size(),
                List.of(table),
                createAssignments(tabletVersions.keySet()),
                List.of(),
                request.dataEpoch() == cluster.epoch() ? Map.of() : sharedVersions,
                retainedCommits.isEmpty() ? 0 : retainedCommits.firstKey(),
                null,
                minCheckpointPositions);
    }

    private ReadBindingRecords.Page readBindingRecords(ReadBindingRecords request) {
        long nextCursor = request.cursor() + PAGE_RECORD_COUNT;
        return new ReadBindingRecords.Page(
                List.copyOf(retainedCommits.subMap(request.cursor(), nextCursor).values()),
                nextCursor > request.throughIndex() ? 0 : nextCursor);
    }

    private List<ReplicaAssignment> createAssignments(Collection<TabletId> tabletIds) {
        return tabletIds.stream()
                .map(id -> new ReplicaAssignment(
                        new ReplicaId(id.value()), id, table.id(), tabletVersions.get(id), nodeIds))
                .toList();
    }

    private ResolvePendingParts.Response resolveParts(ResolvePendingParts request) {
        return new ResolvePendingParts.Response(request.parts().stream()
                .filter(part -> !openTransactions.contains(part.transactionId()))
                .map(part -> new ResolvePendingParts.ClosedPart(
                        part,
                        abortedTransactions.contains(part.transactionId())
                                ? 0
                                : tabletVersions.getOrDefault(part.tabletId(), 0L)))
                .toList());
    }

    private void answerPoll(int afterIndex, Duration maxWait, CompletableFuture<PollPublishes.Response> response) {
        if (afterIndex < truncatedIndex) {
            response.complete(new PollPublishes.Truncated());
        } else if (afterIndex < events.size() || !maxWait.isPositive()) {
            response.complete(
                    new PollPublishes.Events(events.size(), List.copyOf(events.subList(afterIndex, events.size()))));
        } else {
            scheduler.schedule(
                    POLL_CHECK_INTERVAL, () -> answerPoll(afterIndex, maxWait.minus(POLL_CHECK_INTERVAL), response));
        }
    }

    private record Sizes(long firstSequenceNumber, Map<TabletId, Long> bytesByTablet) {}

    private record Report(long sequenceNumber, long durableIndex, Map<TabletId, Long> gaps) {}
}
