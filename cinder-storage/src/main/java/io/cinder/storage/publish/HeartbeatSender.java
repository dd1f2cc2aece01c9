package io.cinder.storage.publish;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.membership.SlowNodes;
import io.cinder.protocol.node.NodeContext;
import io.cinder.storage.checkpoint.DurableState;
import io.cinder.storage.health.StorageStatistics;
import io.cinder.storage.replica.PendingStore;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.view.ViewBuffers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Sends heartbeats with changes to gaps and sizes, and refreshes the node's metadata cache when the leader reports
/// a change. It belongs to the event loop.
public final class HeartbeatSender {
    private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);
    /// Short, so that a lost message delays the next heartbeat by less than the leader's liveness timeout.
    private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(5);

    private final NodeContext context;
    private final ReplicaStore replicas;
    private final PendingStore pending;
    private final ViewBuffers viewBuffers;

    private final Consumer<Heartbeat.Response> onResponse;
    private final Consumer<CinderException> onFenced;
    private final SizeReporter sizes;
    private long sequenceNumber;
    /// The heartbeat whose gaps the leader is known to have, or 0.
    private long acknowledgedSequenceNumber;
    private Map<TabletId, Long> acknowledgedGaps = Map.of();
    private boolean sending;
    private long refreshedMetadataVersion = -1;
    private boolean refreshingMetadata;

    /// @param onFenced is called if a later incarnation of this node has registered
    public HeartbeatSender(
            NodeContext context,
            ReplicaStore replicas,
            PendingStore pending,
            ViewBuffers viewBuffers,
            Consumer<Heartbeat.Response> onResponse,
            Consumer<CinderException> onFenced) {
        this.context = context;
        this.replicas = replicas;
        this.pending = pending;
        this.viewBuffers = viewBuffers;
        this.onResponse = onResponse;
        this.onFenced = onFenced;
        this.sizes = new SizeReporter(replicas);
    }

    /// Sends a heartbeat, unless the previous one is unanswered.
    public void sendHeartbeat(
            long appliedIndex, DurableState durable, StorageStatistics statistics, Duration pushDelay) {
        if (sending) {
            return;
        }
        sending = true;
        Map<TabletId, Long> gaps = collectGaps(durable);
        var heartbeat = new Heartbeat(
                context.incarnation(),
                ++sequenceNumber,
                appliedIndex,
                durable.logIndex(),
                statistics.maxSegmentCount(),
                statistics.usableBytes(),
                statistics.capacityBytes(),
                createGapReport(gaps),
                FeatureLevel.SUPPORTED,
                sizes.createReport(sequenceNumber),
                pending.getLossCount(),
                context.environment().wallClock().millis(),
                statistics.refusesLoads(),
                statistics.reclaimableBytes(),
                statistics.refusesCopies(),
                (int) TimeUnit.MICROSECONDS.convert(
                        context.environment().workers().getTaskDelay()),
                Ints.saturatedCast(TimeUnit.MICROSECONDS.convert(pushDelay)));
        Futures.addCallback(
                context.coordinator().call(heartbeat, HEARTBEAT_TIMEOUT),
                context.environment().scheduler(),
                response -> handleResponse(gaps, response),
                this::handleFailure);
    }

    /// A gap counts at once, because a failing disk writes no checkpoint. It ends only when its repair is durable.
    private Map<TabletId, Long> collectGaps(DurableState durable) {
        Map<TabletId, Long> gaps = new LinkedHashMap<>(durable.gaps());
        List<Replica> viewReplicas = viewBuffers.listTabletsWithHoles().stream()
                .map(replicas::findReplica)
                .filter(Objects::nonNull)
                .toList();
        for (Replica replica : Iterables.concat(replicas.getReplicasWithGaps(), viewReplicas)) {
            gaps.merge(replica.getTabletId(), replica.getContiguousVersion(), Math::min);
        }
        return gaps;
    }

    private Heartbeat.GapReport createGapReport(Map<TabletId, Long> gaps) {
        Map<TabletId, Long> baseGaps = acknowledgedSequenceNumber == 0 ? Map.of() : acknowledgedGaps;
        List<Heartbeat.ReplicaGap> changed = new ArrayList<>();
        gaps.forEach((tabletId, contiguousVersion) -> {
            if (!contiguousVersion.equals(baseGaps.get(tabletId))) {
                changed.add(new Heartbeat.ReplicaGap(tabletId, contiguousVersion));
            }
        });
        List<TabletId> closed = baseGaps.keySet().stream()
                .filter(tabletId -> !gaps.containsKey(tabletId))
                .toList();
        return new Heartbeat.GapReport(acknowledgedSequenceNumber, changed, closed);
    }

    private void handleResponse(Map<TabletId, Long> reportedGaps, Heartbeat.Response response) {
        sending = false;
        acknowledgedSequenceNumber = response.needsAllGaps() ? 0 : sequenceNumber;
        acknowledgedGaps = reportedGaps;
        response.silentNodeIds().stream()
                .filter(nodeId -> !nodeId.equals(context.incarnation().nodeId()))
                .forEach(context.peerHealth()::suspectNode);
        context.peerHealth().setSlowNodes(Objects.requireNonNullElse(response.slowNodes(), SlowNodes.NONE));
        onResponse.accept(response);
        if (response.needsAllSizes()) {
            sizes.startFullReport();
        }
        if (response.metadataVersion() != refreshedMetadataVersion && !refreshingMetadata) {
            refreshMetadata(response.metadataVersion());
        }
    }

    private void handleFailure(CinderException failure) {
        sending = false;
        // The leader may have applied the report, so no base for a further change is known.
        acknowledgedSequenceNumber = 0;
        sizes.repeatLastReport();
        if (failure.getCode() == ErrorCode.STALE_INCARNATION) {
            onFenced.accept(failure);
        } else {
            LOG.debug("Heartbeat with sequenceNumber={} failed: {}", sequenceNumber, failure.getMessage());
        }
    }

    private void refreshMetadata(long metadataVersion) {
        refreshingMetadata = true;
        Futures.addCallback(
                context.metadata().takeSnapshot(List.of(), METADATA_TIMEOUT),
                context.environment().scheduler(),
                _ -> {
                    refreshingMetadata = false;
                    refreshedMetadataVersion = metadataVersion;
                },
                _ -> refreshingMetadata = false);
    }
}
