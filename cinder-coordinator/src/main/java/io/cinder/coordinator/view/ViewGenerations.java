package io.cinder.coordinator.view;

import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.coordinator.catalog.TableState;
import java.util.stream.Stream;
import io.cinder.protocol.metadata.RecentViewCommits;
import io.cinder.protocol.metadata.ViewCommit;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.coordinator.transaction.ViewMaintenance;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewFlushState;
import io.cinder.protocol.metadata.ViewSpread;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.ViewDeltas;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.DescribeViewCommit;
import io.cinder.protocol.view.ReadViewCommits;
import io.cinder.protocol.view.RunViewRepair;
import io.cinder.protocol.view.ViewFlush;
import io.cinder.protocol.view.ViewRepair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The deltas that only the memory of a view's replicas holds. Confined to the event loop.
///
/// A commit adds its deltas to the view partition's *open generation*, and stores nothing for that. A *closed*
/// generation is being flushed, tablet by tablet: from the memory of a replica, or else from its base versions.
public final class ViewGenerations implements ViewMaintenance {
    /// Bounds the size of a snapshot. The replicas of further partitions ask for their commits.
    private static final int MAX_PARTITIONS_WITH_RECENT_COMMITS = 8;

    /// @param startVersions those of the base tablets before its first commit
    /// @param uncoveredVersions the later ones that were committed without deltas
    /// @param buckets those that have a delta
    record Open(
            long[] startVersions,
            List<TabletVersionRanges> uncoveredVersions,
            BitSet buckets,
            long startLogTimeMillis) {}

    record Closed(long endPosition, List<TabletVersionRanges> versions, long startLogTimeMillis) {}

    record Stored(
            TabletId firstTabletId,
            @Nullable Closed closed,
            @Nullable Open open) {}

    /// A view partition with at least one generation.
    static final class Buffered {
        final PartitionState partition;
        Stored stored;
        /// Null from a reload of the state until its first use, when the base partition has its versions again.
        private @Nullable DeltaCommitLog log;

        private Buffered(PartitionState partition, Stored stored) {
            this.partition = partition;
            this.stored = stored;
        }

        long getFlushedPosition() {
            return getFlushState(partition).flushedPosition();
        }

        /// Returns the buckets that have yet to flush the closed generation.
        BitSet listUnflushedBuckets() {
            ViewFlushState state = getFlushState(partition);
            var buckets = new BitSet();
            partition
                    .getTablets()
                    .forEach(tablet ->
                            buckets.set(tablet.getIndex(), state.needsFlush(tablet.getIndex(), tablet.getVersion())));
            return buckets;
        }

        long getOpenStart() {
            Closed closed = stored.closed();
            return closed == null ? getFlushedPosition() : closed.endPosition();
        }
    }

    private final StateStore store;
    private final TabletDirectory tablets;
    private final ViewPartitions partitions;
    private final BufferingAssignments assignments;
    private final StoredMap<Stored> storedGenerations;
    private final Map<PartitionId, Buffered> bufferedPartitions = new TreeMap<>();

    public ViewGenerations(StateStore store, TabletDirectory tablets, ViewPartitions partitions) {
        this.store = store;
        this.tablets = tablets;
        this.partitions = partitions;
        assignments = new BufferingAssignments(tablets, partitions);
        storedGenerations = store.openMap(RecordType.VIEW_GENERATIONS, Stored.class);
        storedGenerations.forEachValue(stored -> {
            PartitionState partition =
                    tablets.findTablet(stored.firstTabletId()).orElseThrow().getPartition();
            bufferedPartitions.put(partition.getId(), new Buffered(partition, stored));
        });
        tablets.addDropListener(this::deleteGenerations);
    }

    /// The versions of `manifests` become gaps of each view partition that `deltas` does not list.
    @Override
    public void recordCommit(TransactionId transactionId, List<TabletManifest> manifests, @Nullable ViewDeltas deltas) {
        Map<PartitionState, List<TabletVersionRanges>> addedVersions = new LinkedHashMap<>();
        for (TabletManifest manifest : manifests) {
            TabletState tablet = tablets.findTablet(manifest.tabletId()).orElseThrow();
            if (!tablet.getTableDescriptor().materializedViews().isEmpty()) {
                long version = tablet.getVersion() + 1;
                addedVersions
                        .computeIfAbsent(tablet.getPartition(), _ -> new ArrayList<>())
                        .add(TabletVersionRanges.ofRange(
                                tablet.getId(), version, Math.max(version, manifest.restoredVersion())));
            }
        }
        if (addedVersions.isEmpty()) {
            return;
        }
        Map<PartitionId, ViewDeltas.Partition> deltasByPartition = new HashMap<>();
        if (deltas != null) {
            deltas.partitions().forEach(partition -> deltasByPartition.put(partition.id(), partition));
        }
        addedVersions.forEach((base, versions) -> {
            for (PartitionState partition : partitions.listViewPartitions(base)) {
                ViewDeltas.Partition sent = deltasByPartition.get(partition.getId());
                // The rows of a spread value must be where a later computation of the deltas puts them.
                if (sent == null
                        || sent.spreadCount()
                                != ViewSpread.selectForTransaction(
                                                ViewPartitions.getCoverage(partition)
                                                        .routing()
                                                        .spreads(),
                                                transactionId.value())
                                        .size()) {
                    addGaps(partition, versions);
                } else if (!sent.buckets().isEmpty()) {
                    Buffered buffered = openGeneration(partition, base, sent.buckets());
                    getLog(buffered)
                            .addCommit(
                                    new ViewCommit(
                                            base.getVersionSum() + 1, transactionId, buffered.getOpenStart()),
                                    sent.buckets(),
                                    versions,
                                    store.getLogIndex());
                }
            }
        });
    }

    /// Answers from what this coordinator has applied.
    public ReadViewCommits.Response readCommits(ReadViewCommits request) {
        if (request.clusterEpoch() != store.getEpoch()) {
            throw new CinderException(
                    ErrorCode.UNREACHABLE,
                    "Requested clusterEpoch=%d, but this coordinator is in epoch=%d"
                            .formatted(request.clusterEpoch(), store.getEpoch()));
        }
        List<ReadViewCommits.TabletCommits> results = new ArrayList<>();
        for (ReadViewCommits.Cursor cursor : request.cursors()) {
            tablets.findTablet(cursor.tabletId())
                    .filter(tablet -> tablet.getPartition().getViewCoverage() != null
                            && BufferingAssignments.listReceiverIds(tablet).contains(request.nodeId()))
                    .ifPresent(tablet -> results.add(listCommits(tablet, request.nodeId(), cursor.position())));
        }
        return new ReadViewCommits.Response(results);
    }

    /// Returns the commits after `knownIndex` of the partitions of `table`, if that stores a view.
    public List<RecentViewCommits> listRecentCommits(TableState table, long knownIndex) {
        if (!table.isMaterializedView()) {
            return List.of();
        }
        return partitions
                .streamPartitionsWithChangedBase(table, knownIndex)
                .flatMap(partition -> Stream.ofNullable(bufferedPartitions.get(partition.getId())))
                .limit(MAX_PARTITIONS_WITH_RECENT_COMMITS)
                .map(buffered -> getLog(buffered)
                        .listRecentCommits(
                                buffered.partition,
                                partitions.getBasePartition(buffered.partition).getVersionSum(),
                                knownIndex))
                .toList();
    }

    DescribeViewCommit.Response describeCommit(DescribeViewCommit request) {
        Optional<Buffered> buffered = findBuffered(request.tabletId());
        List<TabletVersionRanges> versions = buffered.flatMap(
                        found -> getLog(found).findBaseVersions(request.position()))
                .orElseThrow(() -> new CinderException(
                        ErrorCode.TRANSACTION_NOT_FOUND,
                        "The commit at position=%d of tabletId=%s is no longer known"
                                .formatted(request.position(), request.tabletId())));
        return new DescribeViewCommit.Response(
                describeBaseRows(buffered.orElseThrow().partition, versions, request.timeout()));
    }

    /// Describes the scan from which the deltas of `versions` can be computed. It has no removals, because the
    /// tablets subtract removed rows whether or not those are still buffered.
    RunViewRepair describeBaseRows(PartitionState partition, List<TabletVersionRanges> versions, Duration timeout) {
        PartitionState base = partitions.getBasePartition(partition);
        return new RunViewRepair(
                new ViewRepair(partition.getTable().getId(), partition.getKey(), partition.getId(), 0, 0, 0, versions),
                base.getTable().getDescriptor(),
                partition.toDescriptor(),
                versions.stream()
                        .map(ranges -> tablets.findTablet(ranges.tabletId())
                                .orElseThrow()
                                .getPlacement()
                                .getCurrentNodeIds())
                        .toList(),
                store.getLogIndex(),
                List.of(),
                List.of(),
                timeout,
                base.isStoredAsLoaded() ? null : base.toDescriptor(),
                /* isBulk= */ false);
    }

    /// Estimates the base rows of the closed generation.
    long estimateClosedRowCount(Buffered buffered) {
        PartitionState base = partitions.getBasePartition(buffered.partition);
        return (buffered.getOpenStart() - buffered.getFlushedPosition()) * (base.getRowCount() / base.getVersionSum());
    }

    Collection<Buffered> getBufferedPartitions() {
        return Collections.unmodifiableCollection(bufferedPartitions.values());
    }

    /// Returns the partition of `flush`, if its generation is the closed one and none of its tablets has flushed
    /// that.
    Optional<Buffered> findClosedGeneration(ViewFlush flush) {
        return Optional.ofNullable(bufferedPartitions.get(flush.partitionId()))
                .filter(buffered -> buffered.stored.closed() != null
                        && buffered.getOpenStart() == flush.deltas().position()
                        && containsAll(buffered.listUnflushedBuckets(), flush.buckets()));
    }

    void closeGeneration(CloseViewGeneration command) {
        Buffered buffered = findBuffered(command.tabletId()).orElse(null);
        if (buffered == null || buffered.stored.closed() != null || buffered.getOpenStart() >= command.position()) {
            return;
        }
        Open open = requireNonNull(buffered.stored.open());
        PartitionState base = partitions.getBasePartition(buffered.partition);
        Map<TabletId, TabletVersionRanges> uncovered =
                Maps.uniqueIndex(open.uncoveredVersions(), TabletVersionRanges::tabletId);
        List<TabletVersionRanges> versions = new ArrayList<>();
        for (TabletState tablet : base.getTablets()) {
            long startVersion =
                    tablet.getIndex() < open.startVersions().length ? open.startVersions()[tablet.getIndex()] : 0;
            if (tablet.getVersion() > startVersion) {
                TabletVersionRanges added =
                        TabletVersionRanges.ofRange(tablet.getId(), startVersion + 1, tablet.getVersion());
                TabletVersionRanges gap = uncovered.get(tablet.getId());
                versions.add(gap == null ? added : added.subtract(gap));
            }
        }
        versions.removeIf(TabletVersionRanges::isEmpty);
        storeGenerations(buffered, new Closed(base.getVersionSum(), versions, open.startLogTimeMillis()), null);
        setUnflushedBuckets(buffered, open.buckets());
    }

    /// Runs `commit`, which may add a version to each tablet of `partition`.
    ///
    /// @param flushedBuckets those to which it adds the closed generation
    CommitTransaction.Response commitRows(
            PartitionState partition, BitSet flushedBuckets, Supplier<CommitTransaction.Response> commit) {
        Buffered buffered = bufferedPartitions.get(partition.getId());
        BitSet unflushed = buffered == null ? new BitSet() : buffered.listUnflushedBuckets();
        CommitTransaction.Response response = commit.get();
        if (!(response instanceof CommitTransaction.Committed) || buffered == null || unflushed.isEmpty()) {
            return response;
        }
        unflushed.andNot(flushedBuckets);
        if (unflushed.isEmpty()) {
            endGeneration(buffered);
        } else if (!unflushed.equals(buffered.listUnflushedBuckets())) {
            setUnflushedBuckets(buffered, unflushed);
        }
        return response;
    }

    /// Returns the end of the last generation as far as it is known, or nothing if no delta is buffered. A flush
    /// will reach that position.
    OptionalLong findBufferedEnd(PartitionState partition) {
        Buffered buffered = bufferedPartitions.get(partition.getId());
        return buffered == null
                ? OptionalLong.empty()
                : OptionalLong.of(
                        buffered.stored.open() == null
                                ? buffered.getOpenStart()
                                : partitions.getBasePartition(partition).getVersionSum());
    }

    private static boolean containsAll(BitSet buckets, BitSet subset) {
        return subset.stream().allMatch(buckets::get);
    }

    private static ViewFlushState getFlushState(PartitionState partition) {
        return ViewPartitions.getCoverage(partition).flushState();
    }

    private void setFlushState(PartitionState partition, ViewFlushState state) {
        partitions.updateCoverage(
                partition, ViewPartitions.getCoverage(partition).withFlushState(state));
    }

    private void setUnflushedBuckets(Buffered buffered, BitSet buckets) {
        long[] versions = buffered.partition.copyTabletVersions();
        Arrays.setAll(versions, bucket -> buckets.get(bucket) ? versions[bucket] + 1 : 0);
        setFlushState(
                buffered.partition,
                new ViewFlushState(buffered.getFlushedPosition(), true, buffered.getOpenStart(), versions));
    }

    private void endGeneration(Buffered buffered) {
        long endPosition = buffered.getOpenStart();
        Open open = buffered.stored.open();
        setFlushState(buffered.partition, ViewFlushState.ofFlushed(endPosition, open != null));
        if (open == null) {
            deleteGenerations(buffered.partition);
        } else {
            storeGenerations(buffered, null, open);
            getLog(buffered).evictThrough(endPosition);
        }
        assignments.completeHandovers(buffered.partition, endPosition);
    }

    private ReadViewCommits.TabletCommits listCommits(TabletState tablet, NodeId nodeId, long afterPosition) {
        PartitionState partition = tablet.getPartition();
        long flushedPosition = getFlushState(partition).getFlushedPosition(tablet.getIndex(), tablet.getVersion());
        long position = partitions.getBasePartition(partition).getVersionSum();
        Buffered buffered = bufferedPartitions.get(partition.getId());
        if (buffered == null) {
            return new ReadViewCommits.TabletCommits(
                    tablet.getId(), flushedPosition, flushedPosition, position, List.of());
        }
        DeltaCommitLog log = getLog(buffered);
        // A replica that joins would try in vain to fetch all earlier deltas.
        long evictedPosition = Math.max(
                log.getEvictedPosition(tablet.getIndex()), BufferingAssignments.getJoinPosition(tablet, nodeId));
        return new ReadViewCommits.TabletCommits(
                tablet.getId(),
                evictedPosition,
                flushedPosition,
                position,
                log.listCommitsAfter(tablet.getIndex(), Math.max(afterPosition, evictedPosition)));
    }

    private Optional<Buffered> findBuffered(TabletId tabletId) {
        return tablets.findTablet(tabletId)
                .map(tablet -> bufferedPartitions.get(tablet.getPartition().getId()));
    }

    private DeltaCommitLog getLog(Buffered buffered) {
        if (buffered.log == null) {
            // Without an open generation, later commits had no deltas. No flush would reach their positions, so
            // evicting them would leave each replica with a permanent hole.
            buffered.log = new DeltaCommitLog(
                    buffered.partition.getBucketCount(),
                    findBufferedEnd(buffered.partition).orElseThrow());
        }
        return buffered.log;
    }

    private Buffered openGeneration(PartitionState partition, PartitionState base, BitSet buckets) {
        Buffered buffered = bufferedPartitions.get(partition.getId());
        if (buffered == null) {
            long flushedPosition = getFlushState(partition).flushedPosition();
            setFlushState(partition, ViewFlushState.ofFlushed(flushedPosition, /* hasBufferedDeltas= */ true));
            buffered = new Buffered(
                    partition, new Stored(partition.getTablets().getFirst().getId(), null, null));
            buffered.log = new DeltaCommitLog(partition.getBucketCount(), flushedPosition);
            bufferedPartitions.put(partition.getId(), buffered);
        }
        Open open = buffered.stored.open();
        var allBuckets = (BitSet) buckets.clone();
        if (open == null) {
            open = new Open(base.copyTabletVersions(), List.of(), new BitSet(), store.getLogTimeMillis());
        }
        allBuckets.or(open.buckets());
        if (!allBuckets.equals(open.buckets())) {
            storeGenerations(
                    buffered,
                    buffered.stored.closed(),
                    new Open(open.startVersions(), open.uncoveredVersions(), allBuckets, open.startLogTimeMillis()));
        }
        return buffered;
    }

    private void addGaps(PartitionState partition, List<TabletVersionRanges> versions) {
        partitions.updateCoverage(
                partition, ViewPartitions.getCoverage(partition).addGaps(versions));
        Buffered buffered = bufferedPartitions.get(partition.getId());
        Open open = buffered == null ? null : buffered.stored.open();
        if (buffered != null && open != null) {
            Map<TabletId, TabletVersionRanges> uncovered = new TreeMap<>();
            for (TabletVersionRanges ranges : Iterables.concat(open.uncoveredVersions(), versions)) {
                uncovered.merge(ranges.tabletId(), ranges, TabletVersionRanges::union);
            }
            storeGenerations(
                    buffered,
                    buffered.stored.closed(),
                    new Open(
                            open.startVersions(),
                            List.copyOf(uncovered.values()),
                            open.buckets(),
                            open.startLogTimeMillis()));
        }
    }

    private void storeGenerations(Buffered buffered, @Nullable Closed closed, @Nullable Open open) {
        buffered.stored = new Stored(buffered.stored.firstTabletId(), closed, open);
        storedGenerations.putValue(buffered.partition.getId().value(), buffered.stored);
    }

    private void deleteGenerations(PartitionState partition) {
        if (bufferedPartitions.remove(partition.getId()) != null) {
            storedGenerations.deleteValue(partition.getId().value());
        }
    }
}
