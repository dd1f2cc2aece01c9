package io.cinder.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.coordinator.transaction.ViewMaintenance;
import io.cinder.coordinator.view.BufferedPartition.Closed;
import io.cinder.coordinator.view.BufferedPartition.Open;
import io.cinder.coordinator.view.BufferedPartition.Stored;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.RecentViewCommits;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewCommit;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The deltas that only the memory of a view's replicas holds. Confined to the event loop.
///
/// A commit adds its deltas to the view partition's *open generation*, and stores nothing for that. A *closed*
/// generation is being flushed, tablet by tablet: from the memory of a replica, or else from its base versions. A
/// tablet that cannot flush falls behind by several closed generations, and delays no other.
public final class ViewGenerations implements ViewMaintenance {
    /// Bounds the size of a snapshot. The replicas of further partitions ask for their commits.
    private static final int MAX_PARTITIONS_WITH_RECENT_COMMITS = 8;

    private final StateStore store;
    private final TabletDirectory tablets;
    private final ViewPartitions partitions;
    private final BufferingAssignments assignments;
    private final StoredMap<Stored> storedGenerations;
    private final Map<PartitionId, BufferedPartition> bufferedPartitions = new TreeMap<>();

    public ViewGenerations(StateStore store, TabletDirectory tablets, ViewPartitions partitions) {
        this.store = store;
        this.tablets = tablets;
        this.partitions = partitions;
        assignments = new BufferingAssignments(tablets, partitions);
        storedGenerations = store.openMap(RecordType.VIEW_GENERATIONS, Stored.class);
        storedGenerations.forEachValue(stored -> {
            PartitionState partition =
                    tablets.findTablet(stored.firstTabletId()).orElseThrow().getPartition();
            bufferedPartitions.put(partition.getId(), new BufferedPartition(partition, stored));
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
                    BufferedPartition buffered = openGeneration(partition, base, sent.buckets());
                    getLog(buffered)
                            .addCommit(
                                    new ViewCommit(base.getVersionSum() + 1, transactionId, buffered.getOpenStart()),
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
        Optional<BufferedPartition> buffered = findBuffered(request.tabletId());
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

    long estimateBaseRowCount(PartitionState partition, Closed generation) {
        PartitionState base = partitions.getBasePartition(partition);
        return (generation.endPosition() - generation.startPosition()) * (base.getRowCount() / base.getVersionSum());
    }

    Collection<BufferedPartition> getBufferedPartitions() {
        return Collections.unmodifiableCollection(bufferedPartitions.values());
    }

    /// Returns the partition of `flush`, if its generation is the next one of each of its tablets.
    Optional<BufferedPartition> findClosedGeneration(ViewFlush flush) {
        return Optional.ofNullable(bufferedPartitions.get(flush.partitionId())).filter(buffered -> {
            int index = Iterables.indexOf(
                    buffered.stored.closed(),
                    generation -> generation.endPosition() == flush.deltas().position());
            return index >= 0 && flush.buckets().stream().allMatch(buffered.listDueBuckets(index)::get);
        });
    }

    void closeGeneration(CloseViewGeneration command) {
        BufferedPartition buffered = findBuffered(command.tabletId()).orElse(null);
        if (buffered == null
                || !buffered.canCloseGeneration(
                        tablets.findTablet(command.tabletId()).orElseThrow())
                || buffered.getOpenStart() >= command.position()) {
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
        var closed = new Closed(buffered.getOpenStart(), base.getVersionSum(), versions, open.startLogTimeMillis());
        List<BitSet> unflushed = buffered.listUnflushedBuckets();
        unflushed.add(open.buckets());
        storeGenerations(
                buffered,
                ImmutableList.<Closed>builder()
                        .addAll(buffered.stored.closed())
                        .add(closed)
                        .build(),
                null);
        setFlushState(
                buffered.partition,
                buffered.createFlushState(buffered.getFlushState().flushedPosition(), unflushed));
    }

    /// Runs `commit`, which may add a version to each tablet of `partition`.
    ///
    /// @param flushedBuckets those to which it adds their next closed generation
    CommitTransaction.Response commitRows(
            PartitionState partition, BitSet flushedBuckets, Supplier<CommitTransaction.Response> commit) {
        BufferedPartition buffered = bufferedPartitions.get(partition.getId());
        List<BitSet> unflushed = buffered == null ? List.of() : buffered.listUnflushedBuckets();
        CommitTransaction.Response response = commit.get();
        if (!(response instanceof CommitTransaction.Committed) || buffered == null || unflushed.isEmpty()) {
            return response;
        }
        flushedBuckets.stream()
                .forEach(bucket -> Iterables.find(unflushed, buckets -> buckets.get(bucket))
                        .clear(bucket));
        if (unflushed.getFirst().isEmpty() || !unflushed.equals(buffered.listUnflushedBuckets())) {
            endFlushedGenerations(buffered, unflushed);
        }
        assignments.completeHandovers(partition);
        return response;
    }

    /// Returns the end of the last generation as far as it is known, or nothing if no delta is buffered. A flush
    /// will reach that position.
    OptionalLong findBufferedEnd(PartitionState partition) {
        BufferedPartition buffered = bufferedPartitions.get(partition.getId());
        return buffered == null
                ? OptionalLong.empty()
                : OptionalLong.of(
                        buffered.stored.open() == null
                                ? buffered.getOpenStart()
                                : partitions.getBasePartition(partition).getVersionSum());
    }

    private static ViewFlushState getFlushState(PartitionState partition) {
        return ViewPartitions.getCoverage(partition).flushState();
    }

    private void setFlushState(PartitionState partition, ViewFlushState state) {
        partitions.updateCoverage(
                partition, ViewPartitions.getCoverage(partition).withFlushState(state));
    }

    /// Removes the oldest generations as far as no bucket has yet to flush them, and updates the flush state.
    private void endFlushedGenerations(BufferedPartition buffered, List<BitSet> unflushed) {
        int endedCount = (int) unflushed.stream().takeWhile(BitSet::isEmpty).count();
        long flushedPosition = buffered.getFlushState().getStartPosition(endedCount);
        List<Closed> remaining = List.copyOf(buffered.stored.closed().subList(endedCount, unflushed.size()));
        if (remaining.isEmpty() && buffered.stored.open() == null) {
            deleteGenerations(buffered.partition);
            setFlushState(
                    buffered.partition, ViewFlushState.ofFlushed(flushedPosition, /* hasBufferedDeltas= */ false));
            return;
        }
        storeGenerations(buffered, remaining, buffered.stored.open());
        setFlushState(
                buffered.partition,
                buffered.createFlushState(flushedPosition, unflushed.subList(endedCount, unflushed.size())));
        getLog(buffered).evictThrough(flushedPosition);
    }

    private ReadViewCommits.TabletCommits listCommits(TabletState tablet, NodeId nodeId, long afterPosition) {
        PartitionState partition = tablet.getPartition();
        long flushedPosition = getFlushState(partition).getFlushedPosition(tablet.getIndex(), tablet.getVersion());
        long position = partitions.getBasePartition(partition).getVersionSum();
        BufferedPartition buffered = bufferedPartitions.get(partition.getId());
        if (buffered == null) {
            return new ReadViewCommits.TabletCommits(
                    tablet.getId(), flushedPosition, flushedPosition, position, List.of());
        }
        DeltaCommitLog log = getLog(buffered);
        // A replica that joins, or has a new buffer, would try in vain to fetch all earlier deltas.
        long evictedPosition = Longs.max(
                log.getEvictedPosition(tablet.getIndex()),
                BufferingAssignments.getJoinPosition(tablet, nodeId),
                afterPosition == 0 ? flushedPosition : 0);
        return new ReadViewCommits.TabletCommits(
                tablet.getId(),
                evictedPosition,
                flushedPosition,
                position,
                log.listCommitsAfter(tablet.getIndex(), Math.max(afterPosition, evictedPosition)));
    }

    private Optional<BufferedPartition> findBuffered(TabletId tabletId) {
        return tablets.findTablet(tabletId)
                .map(tablet -> bufferedPartitions.get(tablet.getPartition().getId()));
    }

    private DeltaCommitLog getLog(BufferedPartition buffered) {
        if (buffered.log == null) {
            // Without an open generation, later commits had no deltas. No flush would reach their positions, so
            // evicting them would leave each replica with a permanent hole.
            buffered.log = new DeltaCommitLog(
                    buffered.partition.getBucketCount(),
                    findBufferedEnd(buffered.partition).orElseThrow());
        }
        return buffered.log;
    }

    private BufferedPartition openGeneration(PartitionState partition, PartitionState base, BitSet buckets) {
        BufferedPartition buffered = bufferedPartitions.get(partition.getId());
        if (buffered == null) {
            long flushedPosition = getFlushState(partition).flushedPosition();
            setFlushState(partition, ViewFlushState.ofFlushed(flushedPosition, /* hasBufferedDeltas= */ true));
            buffered = new BufferedPartition(
                    partition, new Stored(partition.getTablets().getFirst().getId(), List.of(), null));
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
        BufferedPartition buffered = bufferedPartitions.get(partition.getId());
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

    private void storeGenerations(BufferedPartition buffered, List<Closed> closed, @Nullable Open open) {
        buffered.stored = new Stored(buffered.stored.firstTabletId(), closed, open);
        storedGenerations.putValue(buffered.partition.getId().value(), buffered.stored);
    }

    private void deleteGenerations(PartitionState partition) {
        if (bufferedPartitions.remove(partition.getId()) != null) {
            storedGenerations.deleteValue(partition.getId().value());
        }
    }
}
