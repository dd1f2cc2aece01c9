package io.cinder.coordinator.view;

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
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.metadata.TabletVersionRanges;
import io.cinder.protocol.metadata.ViewCoverage;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.ViewDeltas;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.DescribeViewCommit;
import io.cinder.protocol.view.ReadViewCommits;
import io.cinder.protocol.view.RunViewRepair;
import io.cinder.protocol.view.ViewFlush;
import io.cinder.protocol.view.ViewRepair;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The deltas that only the memory of a view's replicas holds. Confined to the event loop.
///
/// A commit adds its deltas to the view partition's *open generation*, and stores nothing for that. A *closed*
/// generation is being flushed. If it is lost instead, its base versions become gaps.
public final class ViewGenerations implements ViewMaintenance {
    /// @param startVersions those of the base tablets before its first commit
    /// @param uncoveredVersions the later ones that were committed without deltas
    record Open(long[] startVersions, List<TabletVersionRanges> uncoveredVersions, long startLogTimeMillis) {}

    record Closed(long endPosition, List<TabletVersionRanges> versions) {}

    /// @param subtractedPosition the tablets may hold negative rows for the deltas through this position
    record Stored(
            TabletId firstTabletId,
            @Nullable Closed closed,
            @Nullable Open open,
            long subtractedPosition) {}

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
            return ViewPartitions.getCoverage(partition).flushedPosition();
        }

        long getOpenStart() {
            Closed closed = stored.closed();
            return closed == null ? getFlushedPosition() : closed.endPosition();
        }
    }

    private final StateStore store;
    private final TabletDirectory tablets;
    private final ViewPartitions partitions;
    private final StoredMap<Stored> storedGenerations;
    private final Map<PartitionId, Buffered> bufferedPartitions = new TreeMap<>();

    public ViewGenerations(StateStore store, TabletDirectory tablets, ViewPartitions partitions) {
        this.store = store;
        this.tablets = tablets;
        this.partitions = partitions;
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
                if (sent == null) {
                    addGaps(partition, versions);
                } else if (!sent.buckets().isEmpty()) {
                    Buffered buffered = openGeneration(partition, base);
                    getLog(buffered)
                            .addCommit(
                                    new ReadViewCommits.Commit(
                                            base.getVersionSum() + 1, transactionId, buffered.getOpenStart()),
                                    sent,
                                    versions);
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
                            && tablet.getPlacement()
                                    .toDescriptor()
                                    .listDeltaReceiverIds()
                                    .contains(request.nodeId()))
                    .ifPresent(tablet -> results.add(listCommits(tablet, cursor.position())));
        }
        return new ReadViewCommits.Response(results);
    }

    DescribeViewCommit.Response describeCommit(DescribeViewCommit request) {
        Optional<Buffered> buffered = findBuffered(request.tabletId());
        DeltaCommitLog.Source source = buffered.flatMap(found -> getLog(found).findSource(request.position()))
                .orElseThrow(() -> new CinderException(
                        ErrorCode.VERSION_NOT_AVAILABLE,
                        "The commit at position=%d of tabletId=%s is no longer known"
                                .formatted(request.position(), request.tabletId())));
        PartitionState partition = buffered.orElseThrow().partition;
        PartitionState base = partitions.getBasePartition(partition);
        List<TabletVersionRanges> versions = source.baseVersions();
        var scan = new RunViewRepair(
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
                request.timeout(),
                base.getBucketSets().isEmpty() ? null : base.toDescriptor(),
                /* isBulk= */ false);
        return new DescribeViewCommit.Response(
                scan,
                source.transactionId(),
                List.copyOf(ViewPartitions.getCoverage(partition).spreadHashes().subList(0, source.spreadCount())));
    }

    /// Estimates the base rows of the closed generation.
    long estimateClosedRowCount(Buffered buffered) {
        PartitionState base = partitions.getBasePartition(buffered.partition);
        return (buffered.getOpenStart() - buffered.getFlushedPosition()) * (base.getRowCount() / base.getVersionSum());
    }

    Collection<Buffered> getBufferedPartitions() {
        return Collections.unmodifiableCollection(bufferedPartitions.values());
    }

    /// Returns the partition of `flush`, if its generation is still the closed one.
    Optional<Buffered> findClosedGeneration(ViewFlush flush) {
        return Optional.ofNullable(bufferedPartitions.get(flush.partitionId()))
                .filter(buffered -> buffered.stored.closed() != null
                        && buffered.getOpenStart() == flush.deltas().position());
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
        storeGenerations(buffered, new Closed(base.getVersionSum(), versions), null);
    }

    /// Ends the closed generation, whose rows the tablets now have.
    void endGeneration(Buffered buffered) {
        endGeneration(buffered, ViewPartitions.getCoverage(buffered.partition));
    }

    /// Turns the closed generation into gaps.
    void discardGeneration(Buffered buffered) {
        if (buffered.stored.subtractedPosition() > buffered.getFlushedPosition()) {
            // The repair of the gaps would leave out the removed rows, which the tablets have already subtracted.
            partitions.dropPartition(buffered.partition);
        } else {
            endGeneration(
                    buffered,
                    ViewPartitions.getCoverage(buffered.partition)
                            .discardDeltas(
                                    requireNonNull(buffered.stored.closed()).versions()));
        }
    }

    /// Notes that the tablets of `partition` have got negative rows, which may be those of buffered deltas.
    void recordSubtraction(PartitionState partition) {
        Buffered buffered = bufferedPartitions.get(partition.getId());
        if (buffered != null) {
            Stored stored = buffered.stored;
            buffered.stored = new Stored(
                    stored.firstTabletId(),
                    stored.closed(),
                    stored.open(),
                    partitions.getBasePartition(partition).getVersionSum());
            storedGenerations.putValue(partition.getId().value(), buffered.stored);
        }
    }

    private void endGeneration(Buffered buffered, ViewCoverage coverage) {
        long endPosition = buffered.getOpenStart();
        Open open = buffered.stored.open();
        partitions.updateCoverage(buffered.partition, coverage.withBuffer(endPosition, open != null));
        if (open == null) {
            deleteGenerations(buffered.partition);
        } else {
            storeGenerations(buffered, null, open);
            getLog(buffered).evictThrough(endPosition);
        }
    }

    private ReadViewCommits.TabletCommits listCommits(TabletState tablet, long afterPosition) {
        PartitionState partition = tablet.getPartition();
        long flushedPosition = ViewPartitions.getCoverage(partition).flushedPosition();
        long position = partitions.getBasePartition(partition).getVersionSum();
        Buffered buffered = bufferedPartitions.get(partition.getId());
        if (buffered == null) {
            return new ReadViewCommits.TabletCommits(
                    tablet.getId(), flushedPosition, flushedPosition, position, List.of());
        }
        DeltaCommitLog log = getLog(buffered);
        return new ReadViewCommits.TabletCommits(
                tablet.getId(),
                log.getEvictedPosition(tablet.getIndex()),
                flushedPosition,
                position,
                log.listCommitsAfter(tablet.getIndex(), afterPosition));
    }

    private Optional<Buffered> findBuffered(TabletId tabletId) {
        return tablets.findTablet(tabletId)
                .map(tablet -> bufferedPartitions.get(tablet.getPartition().getId()));
    }

    private DeltaCommitLog getLog(Buffered buffered) {
        if (buffered.log == null) {
            // Without an open generation, later commits had no deltas. No flush would reach their positions, so
            // evicting them would leave each replica with a permanent hole.
            long evictedPosition = buffered.stored.open() == null
                    ? buffered.getOpenStart()
                    : partitions.getBasePartition(buffered.partition).getVersionSum();
            buffered.log = new DeltaCommitLog(buffered.partition.getBucketCount(), evictedPosition);
        }
        return buffered.log;
    }

    private Buffered openGeneration(PartitionState partition, PartitionState base) {
        Buffered buffered = bufferedPartitions.get(partition.getId());
        if (buffered == null) {
            ViewCoverage coverage = ViewPartitions.getCoverage(partition);
            partitions.updateCoverage(
                    partition, coverage.withBuffer(coverage.flushedPosition(), /* hasDeltas= */ true));
            buffered = new Buffered(
                    partition, new Stored(partition.getTablets().getFirst().getId(), null, null, 0));
            buffered.log = new DeltaCommitLog(partition.getBucketCount(), coverage.flushedPosition());
            bufferedPartitions.put(partition.getId(), buffered);
        }
        if (buffered.stored.open() == null) {
            storeGenerations(
                    buffered,
                    buffered.stored.closed(),
                    new Open(base.copyTabletVersions(), List.of(), store.getLogTimeMillis()));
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
                    new Open(open.startVersions(), List.copyOf(uncovered.values()), open.startLogTimeMillis()));
        }
    }

    private void storeGenerations(Buffered buffered, @Nullable Closed closed, @Nullable Open open) {
        buffered.stored =
                new Stored(buffered.stored.firstTabletId(), closed, open, buffered.stored.subtractedPosition());
        storedGenerations.putValue(buffered.partition.getId().value(), buffered.stored);
    }

    private void deleteGenerations(PartitionState partition) {
        if (bufferedPartitions.remove(partition.getId()) != null) {
            storedGenerations.deleteValue(partition.getId().value());
        }
    }
}
