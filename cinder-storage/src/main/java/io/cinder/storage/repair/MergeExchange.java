package io.cinder.storage.repair;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.replica.AnnounceMerge;
import io.cinder.protocol.replica.ClaimMerge;
import io.cinder.protocol.replica.FetchVersions;
import io.cinder.protocol.rpc.Message;
import io.cinder.storage.compaction.MergeListener;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Announces this node's merges, and replaces local segments with the merges of peers. It belongs to the event loop.
public final class MergeExchange implements MergeListener {
    private static final Logger LOG = LoggerFactory.getLogger(MergeExchange.class);
    /// A later result is of no use, because the replica has merged by itself.
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);
    /// Rows that a local merge already holds are hidden in the fetched one. This bounds the space that they waste.
    private static final double MIN_REPLACED_FRACTION = 0.25;

    /// The tablets of a table become due at about the same time. Beyond this count, replicas merge by themselves.
    private static final int MAX_QUEUED_COUNT = 256;

    /// Tiny loads reach the segment limit within a round trip, and repeating their merge costs as little as copying it.
    private static final long MIN_CLAIMED_BYTES = 64 << 10;

    private final ReplicaStore replicas;
    private final PeerClient peers;
    private final NodeContext context;
    private final int maxConcurrentCount;
    private final Queue<AnnounceMerge> announcements = EvictingQueue.create(MAX_QUEUED_COUNT);
    private final Multiset<TabletId> fetchingTabletIds = HashMultiset.create();

    public MergeExchange(NodeContext context, ReplicaStore replicas, PeerClient peers, RepairConfig config) {
        this.context = context;
        this.replicas = replicas;
        this.peers = peers;
        this.maxConcurrentCount = config.maxConcurrentCount();
    }

    @Override
    public void onMergeStarted(Replica replica, VersionSet versions, long inputBytes) {
        if (inputBytes < MIN_CLAIMED_BYTES) {
            return;
        }
        sendToPeers(
                replica,
                new ClaimMerge(context.incarnation().nodeId(), replica.getTabletId(), versions.toArray(), inputBytes));
    }

    @Override
    public void onMergeInstalled(Replica replica, Rowset merged, @Nullable ByteBuffer segmentBytes) {
        sendToPeers(
                replica,
                new AnnounceMerge(
                        context.incarnation(),
                        context.clusterEpoch(),
                        replica.getTabletId(),
                        merged.getVersions().toArray(),
                        merged.getSegmentCount(),
                        merged.getSizeBytes(),
                        acceptsInlineBytes(replica) ? segmentBytes : null));
    }

    @Override
    public boolean isFetchingMerge(Replica replica) {
        return fetchingTabletIds.contains(replica.getTabletId())
                || Iterables.any(announcements, queued -> queued.tabletId().equals(replica.getTabletId()));
    }

    /// Fetches and installs an announced merge, if that reduces the local replica's segment count.
    public void fetchMerge(AnnounceMerge announcement) {
        // A queued announcement holds no segment, which bounds the memory of the queue.
        announcements.add(
                fetchingTabletIds.size() < maxConcurrentCount ? announcement : announcement.withoutSegmentBytes());
        dispatchFetches();
    }

    /// An announcement can arrive after any delay, so its segment may be older than a purge.
    private boolean acceptsInlineBytes(Replica replica) {
        return !replicas.getPurgeFence().hasPurgedTable(replica.getTableId());
    }

    private void sendToPeers(Replica replica, Message message) {
        for (NodeId peer : replica.getPeerNodeIds()) {
            context.metadata()
                    .findCachedNode(peer)
                    .ifPresent(node -> context.rpc().send(node.address(), message));
        }
    }

    private void dispatchFetches() {
        while (fetchingTabletIds.size() < maxConcurrentCount && !announcements.isEmpty()) {
            startFetch(announcements.remove());
        }
    }

    private void finishFetch(Replica replica) {
        fetchingTabletIds.remove(replica.getTabletId());
        dispatchFetches();
    }

    private void startFetch(AnnounceMerge announcement) {
        Replica replica = replicas.findReplica(announcement.tabletId());
        if (replica == null
                || announcement.epoch() != context.clusterEpoch()
                || !replica.selectDisk().getMonitor().hasSpaceForRepair()
                || !isWorthFetching(replica, announcement)) {

            return;
        }
        fetchingTabletIds.add(replica.getTabletId());
        Runnable purgeCheck = replicas.getPurgeFence().createGenerationCheck(replica.getTableId());
        CompletableFuture<Long> imported = requestRowsets(
                        acceptsInlineBytes(replica) ? announcement : announcement.withoutSegmentBytes())
                .thenCompose(response -> new RowsetImporter(
                                replicas,
                                peers,
                                replica,
                                replica.getTabletId(),
                                response,
                                WorkClass.COPY,
                                CopyControl.UNLIMITED,
                                purgeCheck)
                        .importRowsets());
        Futures.addCallback(imported, context.environment().scheduler(), _ -> finishFetch(replica), failure -> {
            finishFetch(replica);
            LOG.debug("Cannot fetch a merge of tabletId={}: {}", replica.getTabletId(), failure.getMessage());
        });
    }

    private CompletableFuture<FetchVersions.Response> requestRowsets(AnnounceMerge announcement) {
        if (announcement.segmentBytes() == null) {
            var request = new FetchVersions(
                    announcement.epoch(), announcement.tabletId(), announcement.versionRanges(), /* urgent= */ false);
            return peers.callPeer(announcement.source().nodeId(), request, FETCH_TIMEOUT);
        }
        var rowset = new FetchVersions.RemoteRowset(
                announcement.versionRanges(),
                null,
                List.of(new FetchVersions.InlineSegment(announcement.segmentBytes())));
        return CompletableFuture.completedFuture(new FetchVersions.Response(announcement.source(), List.of(rowset)));
    }

    private static boolean isWorthFetching(Replica replica, AnnounceMerge announcement) {
        VersionSet versions = VersionSet.fromArray(announcement.versionRanges());
        int replacedSegmentCount = 0;
        long replacedBytes = 0;
        boolean hasHiddenRows = false;
        for (Rowset rowset : replica.getRowsets()) {
            if (rowset.isPack() && versions.intersects(rowset.getVersions())) {
                double fraction =
                        (double) versions.intersect(rowset.getVersions()).countVersions()
                                / rowset.getVersions().countVersions();
                replacedSegmentCount += (int) Math.ceil(fraction * rowset.getDeferredSegmentCount());
                replacedBytes += (long) (fraction * rowset.getSizeBytes());
            } else if (versions.containsAll(rowset.getVersions())) {
                replacedSegmentCount += rowset.getSegmentCount();
                replacedBytes += rowset.getSizeBytes();
            } else {
                hasHiddenRows |= !versions.intersect(rowset.getVersions()).isEmpty();
            }
        }
        // An announcement can overtake the publish of its newest versions, whose segments it then replaces in advance.
        boolean reducesSegmentCount = replacedSegmentCount > announcement.segmentCount()
                || versions.getMaxVersion() > replica.getPublishedVersion();
        return reducesSegmentCount
                && (!hasHiddenRows || replacedBytes >= MIN_REPLACED_FRACTION * announcement.sizeBytes());
    }
}
