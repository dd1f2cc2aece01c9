package io.cinder.storage.view;

import com.google.common.collect.Maps;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.view.ReadViewCommits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/// Tells the buffers of a node which transactions have committed, with one request at a time. It belongs to the event
/// loop.
///
/// It asks one coordinator, which differs between nodes. It asks the leader if that one fails or lacks what a buffer
/// needs.
final class CommitPoller {
    private static final Duration FOLLOWER_TIMEOUT = Duration.ofMillis(250);
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);

    private final NodeContext context;
    private final Consumer<TabletBuffer> onDropped;
    private final Runnable onCommits;
    private final Set<TabletBuffer> dueBuffers = new LinkedHashSet<>();
    private int coordinatorNumber;
    private boolean isPolling;

    /// @param onDropped gets a buffer whose tablet was dropped, or has other replicas for its deltas
    CommitPoller(NodeContext context, Consumer<TabletBuffer> onDropped, Runnable onCommits) {
        this.context = context;
        this.onDropped = onDropped;
        this.onCommits = onCommits;
        coordinatorNumber = context.incarnation().nodeId().value();
    }

    /// Polls now, or after the running request.
    void pollCommits(Collection<TabletBuffer> buffers) {
        dueBuffers.addAll(buffers);
        if (isPolling || dueBuffers.isEmpty()) {
            return;
        }
        isPolling = true;
        List<TabletBuffer> polled = List.copyOf(dueBuffers);
        dueBuffers.clear();
        Map<TabletBuffer, Long> neededPositions = Maps.toMap(polled, TabletBuffer::getNeededPosition);
        List<Address> addresses = context.coordinator().getCoordinatorAddresses();
        CompletableFuture<List<TabletBuffer>> unserved = context.rpc()
                .call(
                        addresses.get(Math.floorMod(coordinatorNumber, addresses.size())),
                        createRequest(polled),
                        FOLLOWER_TIMEOUT)
                .thenApply(response -> applyFollowerResponse(neededPositions, response))
                .exceptionally(_ -> {
                    coordinatorNumber++;
                    return polled;
                });
        Futures.addCallback(
                unserved.thenCompose(this::askLeader),
                context.environment().scheduler(),
                _ -> {
                    isPolling = false;
                    onCommits.run();
                    dueBuffers.removeIf(buffer -> neededPositions.containsKey(buffer)
                            && buffer.getNeededPosition() <= buffer.getKnownPosition());
                    pollCommits(List.of());
                },
                // The next periodic poll continues.
                _ -> isPolling = false);
    }

    /// Returns the buffers for which the leader may know more.
    private List<TabletBuffer> applyFollowerResponse(
            Map<TabletBuffer, Long> neededPositions, ReadViewCommits.Response response) {
        Map<TabletId, ReadViewCommits.TabletCommits> tablets = indexTablets(response);
        List<TabletBuffer> unserved = new ArrayList<>();
        boolean hasAdvanced = false;
        for (TabletBuffer buffer : neededPositions.keySet()) {
            ReadViewCommits.TabletCommits commits = tablets.get(buffer.tabletId);
            if (commits == null
                    || commits.evictedPosition() > Math.max(buffer.getKnownPosition(), commits.flushedPosition())) {
                unserved.add(buffer);
                continue;
            }
            hasAdvanced |= commits.position() > buffer.getPolledPosition();
            buffer.addCommits(commits);
            if (neededPositions.getOrDefault(buffer, 0L) > buffer.getKnownPosition()) {
                unserved.add(buffer);
            }
        }
        // A follower that is cut off from its leader still answers.
        coordinatorNumber += hasAdvanced ? 0 : 1;
        return unserved;
    }

    private CompletableFuture<Void> askLeader(List<TabletBuffer> buffers) {
        if (buffers.isEmpty()) {
            return CompletableFuture.allOf();
        }
        return context.coordinator()
                .call(new ReadViewCommits.FromLeader(createRequest(buffers)), LEADER_TIMEOUT)
                .thenAccept(response -> {
                    Map<TabletId, ReadViewCommits.TabletCommits> tablets = indexTablets(response);
                    for (TabletBuffer buffer : buffers) {
                        ReadViewCommits.TabletCommits commits = tablets.get(buffer.tabletId);
                        if (commits == null) {
                            onDropped.accept(buffer);
                        } else {
                            buffer.addCommits(commits);
                        }
                    }
                });
    }

    private ReadViewCommits createRequest(List<TabletBuffer> buffers) {
        return new ReadViewCommits(
                context.coordinator().getPositionTracker().getClusterId(),
                context.clusterEpoch(),
                context.incarnation().nodeId(),
                buffers.stream()
                        .map(buffer -> new ReadViewCommits.Cursor(buffer.tabletId, buffer.getKnownPosition()))
                        .toList());
    }

    private static Map<TabletId, ReadViewCommits.TabletCommits> indexTablets(ReadViewCommits.Response response) {
        return Maps.uniqueIndex(response.tablets(), ReadViewCommits.TabletCommits::tabletId);
    }
}
