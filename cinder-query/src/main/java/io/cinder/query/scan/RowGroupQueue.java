package io.cinder.query.scan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.Workers;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.plan.PlanNode;
import io.cinder.storage.remote.MissingBytesException;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.view.BufferSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// The unread row groups of a scan, which its tasks share. Thread-safe.
///
/// A task reads one tablet after another. When no unopened tablet remains, it helps with those of the other tasks, so
/// a scan of one large tablet is parallel too. It reads each disk in the workers of that disk, so one that hangs blocks
/// no scan of the others. It moves only when its disk is exhausted, and concurrent tasks take different disks.
final class RowGroupQueue {
    /// When the index of a remote file or segment is missing, those of this many further ones are requested with it.
    private static final int TABLET_READ_AHEAD_COUNT = 8;

    private static final int SEGMENT_READ_AHEAD_COUNT = 64;

    private final ChunkCache cache;
    private final RowGroupSelector selector;
    private final MemoryAccount memory;
    /// The first has the node's workers, which are also those of its disk if it has only one.
    private final List<DiskQueue> disks;
    private final Queue<BufferSnapshot> viewBuffers = new ConcurrentLinkedQueue<>();
    private final AtomicInteger nextDiskIndex = new AtomicInteger();
    private final AtomicLong selectedSegmentCount = new AtomicLong();
    private final boolean hasRemoteFiles;

    record RowGroup(
            TabletId tabletId, TabletSnapshot snapshot, SegmentSelection selection, CachedSegment segment, int index) {}

    private record DiskQueue(
            Workers workers, List<Tablet> tablets, AtomicInteger nextTabletIndex, AtomicInteger exhaustedCount) {
        DiskQueue(Workers workers) {
            this(workers, new ArrayList<>(), new AtomicInteger(), new AtomicInteger());
        }

        boolean isEmpty() {
            return exhaustedCount.get() == tablets.size();
        }

        Tablet takeNextTablet() {
            return tablets.get(nextTabletIndex.getAndIncrement() % tablets.size());
        }
    }

    RowGroupQueue(
            List<OpenTablet> openTablets,
            Workers nodeWorkers,
            ChunkCache cache,
            RowGroupSelector selector,
            MemoryAccount memory) {
        this.memory = memory;
        this.selector = selector;
        this.cache = cache;
        Map<Workers, DiskQueue> disksByWorkers = new LinkedHashMap<>();
        disksByWorkers.put(nodeWorkers, new DiskQueue(nodeWorkers));
        for (OpenTablet tablet : selector.orderByAge(openTablets)) {
            Workers workers = tablet.snapshot().findWorkers().orElse(nodeWorkers);
            DiskQueue disk = disksByWorkers.computeIfAbsent(workers, DiskQueue::new);
            disk.tablets().add(new Tablet(tablet, disk));
            if (tablet.buffer() != null && !tablet.buffer().isEmpty()) {
                viewBuffers.add(tablet.buffer());
            }
        }
        disks = List.copyOf(disksByWorkers.values());
        hasRemoteFiles = Iterables.any(
                openTablets, tablet -> !tablet.request().remoteRanges().isEmpty());
    }

    boolean hasRemoteFiles() {
        return hasRemoteFiles;
    }

    boolean isEmpty() {
        return disks.stream().allMatch(DiskQueue::isEmpty);
    }

    List<Workers> listWorkers() {
        return Lists.transform(disks, DiskQueue::workers);
    }

    /// Takes a tablet as a whole, unless all are taken.
    Optional<OpenTablet> takeWholeTablet() {
        for (DiskQueue disk : disks) {
            while (!disk.isEmpty()) {
                Optional<OpenTablet> tablet = disk.takeNextTablet().takeTablet();
                if (tablet.isPresent()) {
                    return tablet;
                }
            }
        }
        return Optional.empty();
    }

    /// Returns a queue with the stored rows of a taken tablet of a materialized view, for any scan of it.
    RowGroupQueue selectStoredRows(OpenTablet tablet, PlanNode.TabletScan scan) {
        return new RowGroupQueue(
                List.of(new OpenTablet(tablet.request(), tablet.snapshot())),
                disks.getFirst().workers(),
                cache,
                new RowGroupSelector(scan, /* clusterEpoch= */ 0, RemovalList.EMPTY),
                memory);
    }

    /// Returns the buffers of a materialized view that no task has taken yet.
    Queue<BufferSnapshot> getViewBuffers() {
        return viewBuffers;
    }

    Cursor openCursor() {
        return new Cursor();
    }

    /// The position of one task.
    final class Cursor {
        private DiskQueue disk = disks.getFirst();
        private @Nullable Tablet tablet;
        private @Nullable CompletableFuture<?> pendingFetch;

        /// Makes the task's next time slice wait for `fetch`.
        void setPendingFetch(CompletableFuture<?> fetch) {
            pendingFetch = fetch;
        }

        @Nullable
        CompletableFuture<?> takePendingFetch() {
            CompletableFuture<?> fetch = pendingFetch;
            pendingFetch = null;
            return fetch;
        }

        /// Returns a number that rises whenever any task has finished with the index of a segment.
        long getProgress() {
            return selectedSegmentCount.get();
        }

        @Nullable
        TopValueFilter getTopValueFilter() {
            return selector.getTopValueFilter();
        }

        RemovalList getStoredDeletes() {
            return selector.getStoredDeletes();
        }

        /// Returns the workers in which [#takeRowGroup] belongs.
        Workers getWorkers() {
            return disk.workers();
        }

        /// Returns null once all row groups of the current disk are taken. Blocks.
        @Nullable
        RowGroup takeRowGroup() {
            RowGroup rowGroup = tablet == null ? null : tablet.takeRowGroup();
            while (rowGroup == null && !disk.isEmpty()) {
                tablet = disk.takeNextTablet();
                rowGroup = tablet.takeRowGroup();
            }
            return rowGroup;
        }

        /// Returns false if no disk has row groups left.
        boolean moveToNextDisk() {
            while (!isEmpty()) {
                disk = disks.get(Math.floorMod(nextDiskIndex.getAndIncrement(), disks.size()));
                if (!disk.isEmpty()) {
                    tablet = null;
                    return true;
                }
            }
            return false;
        }
    }

    private final class Tablet {
        private final OpenTablet source;
        private final DiskQueue disk;

        /// The footers that this scan has read. It keeps them reachable even after the cache has evicted them.
        private final MemoryAccount footerMemory = memory.openChild();

        private @Nullable List<SegmentSelection> selections;
        private List<CachedSegment> segments = List.of();
        private int segmentIndex = -1;
        private BitSet remainingRowGroups = new BitSet();
        private boolean isExhausted;

        Tablet(OpenTablet source, DiskQueue disk) {
            this.disk = disk;
            this.source = source;
        }

        synchronized Optional<OpenTablet> takeTablet() {
            if (isExhausted) {
                return Optional.empty();
            }
            markExhausted();
            return Optional.of(source);
        }

        synchronized @Nullable RowGroup takeRowGroup() {
            if (isExhausted) {
                return null;
            }
            if (selections == null) {
                selections = openSegments();
                segments = selector.orderByAge(cache.openTablet(source.request().tabletId(), selections));
                selections = selector.orderByAge(selections);
                selections =
                        selections.stream().map(source::selectRequestedVersions).toList();
            }
            while (remainingRowGroups.isEmpty()) {
                if (segmentIndex + 1 == selections.size()) {
                    markExhausted();
                    return null;
                }
                remainingRowGroups = selectNextRowGroups(selections);
            }
            int rowGroupIndex = remainingRowGroups.nextSetBit(0);
            remainingRowGroups.clear(rowGroupIndex);
            return new RowGroup(
                    source.request().tabletId(),
                    source.snapshot(),
                    selections.get(segmentIndex),
                    segments.get(segmentIndex),
                    rowGroupIndex);
        }

        private List<SegmentSelection> openSegments() {
            try {
                return source.snapshot()
                        .openVisibleSegments(
                                selector.getScope(source.request()), selector.listRanges(), footerMemory::addBytes);
            } catch (MissingBytesException missing) {
                int nextIndex = disk.tablets().indexOf(this) + 1;
                throw missing.addSteps(
                        nextIndex,
                        Math.min(
                                nextIndex + TABLET_READ_AHEAD_COUNT,
                                disk.tablets().size()),
                        index -> disk.tablets().get(index).source.snapshot().openRemoteIndexes());
            }
        }

        private BitSet selectNextRowGroups(List<SegmentSelection> opened) {
            int nextIndex = segmentIndex + 1;
            List<CachedSegment> cached = segments;
            try {
                BitSet rowGroups = selectRowGroups(opened.get(nextIndex), cached.get(nextIndex));
                segmentIndex = nextIndex;
                if (hasRemoteFiles) {
                    selectedSegmentCount.incrementAndGet();
                }
                return rowGroups;
            } catch (MissingBytesException missing) {
                throw missing.addSteps(
                        nextIndex + 1,
                        Math.min(nextIndex + SEGMENT_READ_AHEAD_COUNT, opened.size()),
                        index -> selectRowGroups(opened.get(index), cached.get(index)));
            }
        }

        private void markExhausted() {
            footerMemory.close();
            selections = List.of();
            segments = List.of();
            isExhausted = true;
            disk.exhaustedCount().incrementAndGet();
        }

        private BitSet selectRowGroups(SegmentSelection selection, CachedSegment segment) {
            try {
                BitSet rowGroups = source.isRequested(selection)
                        ? selector.selectRowGroups(selection.segment(), source.request())
                        : new BitSet();
                // The mask of a key table already accounts for its reverts.
                return !rowGroups.isEmpty()
                                && selection.mask() == null
                                && selector.isReverted(segment, source.request().tabletId())
                        ? new BitSet()
                        : rowGroups;
            } catch (CinderException failure) {
                if (TabletSnapshot.isDamage(failure)) {
                    source.snapshot().reportCorruption(selection);
                }
                throw failure;
            }
        }
    }
}
