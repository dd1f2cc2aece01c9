package io.cinder.server.export;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transport.Address;
import io.cinder.query.plan.ScanTarget;
import io.cinder.server.export.ExportRequest.CancelPart;
import io.cinder.server.export.ExportRequest.PartId;
import io.cinder.server.export.ExportRequest.PartStatus;
import io.cinder.server.export.ExportRequest.PollPart;
import io.cinder.server.export.ExportRequest.StartPart;
import io.cinder.server.export.ExportRequest.UploadedFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Divides the tablets of one export into parts, and has nodes with their replicas write those. Event loop.
///
/// Each tablet is in exactly one part that is waiting, running or accepted, and only the files of accepted parts are
/// published. So a node that continues after its part has been replaced cannot add a row.
final class PartDispatcher {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);

    /// The export fails once every replica of a tablet has failed this often. The delays add up to 15 s.
    private static final int MAX_FAILURES_PER_REPLICA = 5;

    private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(1);

    /// What the dispatcher knows of the nodes.
    interface Nodes {
        Optional<Address> findAddress(NodeId nodeId);

        boolean isHealthy(NodeId nodeId);
    }

    /// @param failedNodeIds has a node once for each of its failures with this tablet
    private record Tablet(ScanTarget target, Multiset<NodeId> failedNodeIds) {}

    private final Scheduler scheduler;
    private final Rpc rpc;
    private final Nodes nodes;
    private final StartPart whole;
    private final int partsPerNode;
    private final Map<PartId, Address> runningParts = new LinkedHashMap<>();
    private final List<UploadedFile> acceptedFiles = new ArrayList<>();
    private final CompletableFuture<List<UploadedFile>> result = new CompletableFuture<>();
    private int unwrittenTabletCount;
    private int lastPartIndex;

    /// @param whole has all tablets; the parts get the indexes after its own
    PartDispatcher(Scheduler scheduler, Rpc rpc, Nodes nodes, StartPart whole, int partsPerNode) {
        this.scheduler = scheduler;
        this.rpc = rpc;
        this.nodes = nodes;
        this.whole = whole;
        this.partsPerNode = partsPerNode;
        lastPartIndex = whole.partIndex();
    }

    /// Returns the unpublished files that together have each row once. There must be a tablet.
    CompletableFuture<List<UploadedFile>> start() {
        unwrittenTabletCount = whole.rows().targets().size();
        assignTablets(whole.rows().targets().stream()
                .map(target -> new Tablet(target, HashMultiset.create()))
                .toList());
        return result;
    }

    /// Has no effect after the export has ended.
    void failExport(CinderException failure) {
        result.completeExceptionally(failure);
        runningParts.forEach((id, address) -> rpc.send(address, new CancelPart(id)));
        runningParts.clear();
    }

    private void assignTablets(List<Tablet> tablets) {
        ListMultimap<NodeId, Tablet> tabletsByNode = LinkedListMultimap.create();
        for (Tablet tablet : tablets) {
            tabletsByNode.put(
                    Collections.min(
                            tablet.target().nodeIds(),
                            Comparator.<NodeId>comparingInt(tablet.failedNodeIds()::count)
                                    .thenComparing(nodeId -> !nodes.isHealthy(nodeId))
                                    .thenComparingInt(
                                            nodeId -> tabletsByNode.get(nodeId).size())),
                    tablet);
        }
        tabletsByNode.asMap().forEach((nodeId, assigned) -> {
            for (List<Tablet> part : Iterables.partition(assigned, Math.ceilDiv(assigned.size(), partsPerNode))) {
                int failureCount = part.getFirst().failedNodeIds().count(nodeId);
                scheduler.schedule(
                        FIRST_RETRY_DELAY.multipliedBy((1L << failureCount) / 2), () -> startPart(nodeId, part));
            }
        });
    }

    private void startPart(NodeId nodeId, List<Tablet> tablets) {
        if (result.isDone()) {
            return;
        }
        Address address = nodes.findAddress(nodeId).orElse(null);
        if (address == null) {
            replacePart(nodeId, tablets, new CinderException(ErrorCode.UNREACHABLE, "Unknown nodeId=" + nodeId));
            return;
        }
        var request = new StartPart(
                whole.spec(),
                ++lastPartIndex,
                whole.rows().selectTargets(Lists.transform(tablets, Tablet::target), nodeId),
                whole.user(),
                whole.timeout());
        runningParts.put(request.getPartId(), address);
        sendRequest(request, request.getPartId(), nodeId, tablets);
    }

    private void sendRequest(Request<PartStatus> request, PartId id, NodeId nodeId, List<Tablet> tablets) {
        Address address = runningParts.get(id);
        if (address == null) {
            return;
        }
        Futures.addCallback(
                rpc.call(address, request, RESPONSE_TIMEOUT),
                scheduler,
                status -> {
                    if (!status.isFinished()) {
                        sendRequest(new PollPart(id), id, nodeId, tablets);
                        return;
                    }
                    runningParts.remove(id);
                    acceptedFiles.addAll(status.files());
                    unwrittenTabletCount -= tablets.size();
                    if (unwrittenTabletCount == 0) {
                        result.complete(List.copyOf(acceptedFiles));
                    }
                },
                failure -> {
                    runningParts.remove(id);
                    rpc.send(address, new CancelPart(id));
                    replacePart(nodeId, tablets, failure);
                });
    }

    private void replacePart(NodeId nodeId, List<Tablet> tablets, CinderException failure) {
        tablets.forEach(tablet -> tablet.failedNodeIds().add(nodeId));
        if (failure.getCode().isRetryable() && tablets.stream().allMatch(PartDispatcher::hasCandidate)) {
            assignTablets(tablets);
        } else {
            failExport(failure);
        }
    }

    private static boolean hasCandidate(Tablet tablet) {
        return tablet.target().nodeIds().stream()
                .anyMatch(nodeId -> tablet.failedNodeIds().count(nodeId) < MAX_FAILURES_PER_REPLICA);
    }
}
