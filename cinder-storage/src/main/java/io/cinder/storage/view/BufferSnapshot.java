package io.cinder.storage.view;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.storage.segment.EncodedSegment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The buffered deltas of one tablet of a materialized view, at one [ViewSnapshot]. Workers read it. It pins nothing
/// that its replica has released, so a read that comes seconds late can fail with `VERSION_NOT_AVAILABLE`.
public final class BufferSnapshot {
    /// The slices that are copied at once.
    private static final int COPY_BYTES = 2 << 20;

    /// With the bound of a summary, the totals of so many fit a `long`.
    private static final int MAX_COMBINED_GENERATION_COUNT = 6;

    /// Of each batch of top groups.
    private static final int MAX_RESULT_ROW_COUNT = 4096;

    private final TabletId tabletId;
    private final DeltaLayout layout;
    private final ViewSnapshot snapshot;
    private final List<Generation> generations;
    private final long completeStart;
    private final SummaryCache summaries;

    /// @param generations have all deltas after `completeStart`, which may precede the snapshot's, through its
    ///     position
    BufferSnapshot(
            TabletId tabletId,
            DeltaLayout layout,
            ViewSnapshot snapshot,
            List<Generation> generations,
            long completeStart,
            SummaryCache summaries) {
        this.tabletId = tabletId;
        this.layout = layout;
        this.snapshot = snapshot;
        this.generations = generations;
        this.completeStart = completeStart;
        this.summaries = summaries;
    }

    public TableSchema getSchema() {
        return layout.schema;
    }

    public boolean isEmpty() {
        return listGenerations(snapshot.flushedPosition()).isEmpty();
    }

    /// Returns the buffered rows, with all columns. Each replica returns the same batches for a closed generation.
    ///
    /// @param hashes null for all rows; otherwise rows whose hash columns have other hashes may be missing
    /// @param setSizeBytes gets the size of the totals before they are copied, and may throw
    public Iterator<ColumnBatch> readRows(long @Nullable [] hashes, int maxRowCount, LongConsumer setSizeBytes) {
        Iterator<Iterator<Slice>> slices = Iterators.transform(
                listGenerations(snapshot.flushedPosition()).iterator(),
                generation -> copySlices(generation, hashes, setSizeBytes));
        return new SliceDecoder(layout, Iterators.concat(slices), maxRowCount);
    }

    /// Returns whether [#searchTopGroups] suits a scan with conditions on some columns, which groups at least by
    /// others.
    public boolean canSearchTopGroups(Set<Integer> conditionColumns, Set<Integer> groupColumns, int totalColumn) {
        return layout.isAdditive()
                && Ints.asList(layout.prefixColumns).containsAll(conditionColumns)
                && groupColumns.containsAll(Ints.asList(layout.keyColumns))
                && Ints.contains(layout.sumColumns, totalColumn);
    }

    /// @param hash that of the slice's hash columns
    /// @param column a count or a sum
    public TopGroupsSearch searchTopGroups(long hash, int column, int limit) {
        return new TopGroupsSearch(hash, layout.getFirstWord(column), limit);
    }

    private List<Generation> listGenerations(long startPosition) {
        return generations.stream()
                .filter(generation -> generation.start >= startPosition && generation.start < snapshot.position())
                .toList();
    }

    private Iterator<Slice> copySlices(Generation generation, long @Nullable [] hashes, LongConsumer setSizeBytes) {
        // A read of all slices would gain nothing from adding deltas only for itself.
        if (hashes == null) {
            generation.applyDeltas(snapshot.position());
        }
        Iterator<Long> remainingHashes = (hashes != null
                        ? ImmutableSet.copyOf(Longs.asList(hashes))
                        : generation.inspectSlices(slices -> List.copyOf(slices.getHashes())))
                .iterator();
        return Iterators.concat(new AbstractIterator<Iterator<Slice>>() {
            @Override
            protected @Nullable Iterator<Slice> computeNext() {
                return remainingHashes.hasNext()
                        ? copyNextSlices(generation, remainingHashes, setSizeBytes)
                                .iterator()
                        : endOfData();
            }
        });
    }

    private List<Slice> copyNextSlices(
            Generation generation, Iterator<Long> remainingHashes, LongConsumer setSizeBytes) {
        Set<Long> hashes = new LinkedHashSet<>();
        setSizeBytes.accept(generation.inspectSlices(slices -> {
            long sizeBytes = 0;
            while (remainingHashes.hasNext() && sizeBytes < COPY_BYTES) {
                long hash = remainingHashes.next();
                hashes.add(hash);
                sizeBytes += slices.getSlices(hash).stream()
                        .mapToLong(Slice::getSizeBytes)
                        .sum();
            }
            return sizeBytes;
        }));
        return generation.readSlices(
                snapshot.position(),
                hashes::contains,
                slices -> hashes.stream()
                        .flatMap(hash -> slices.getSlices(hash).stream())
                        .map(Slice::new)
                        .toList());
    }

    /// Finds the top groups of one slice, in the tablet and its buffer. Its results are rows of the view with
    /// complete totals, among them all that no `limit` others exceed. One thread uses it.
    public final class TopGroupsSearch {
        private final long hash;
        private final int word;
        private final int limit;
        private final Supplier<DeltaEncoder> encoder = Suppliers.memoize(DeltaEncoder::new);
        private @Nullable SliceMap storedSlices;
        private boolean hasOverflowed;

        private TopGroupsSearch(long hash, int word, int limit) {
            this.hash = hash;
            this.word = word;
            this.limit = limit;
        }

        /// Returns nothing if the stored rows are needed.
        ///
        /// @param hasStoredRows false if the tablet is empty
        public Optional<Iterator<ColumnBatch>> searchCache(boolean hasStoredRows) {
            SliceSummary summary = summaries.findRepairedSummary(tabletId, hash, snapshot);
            Optional<Iterator<ColumnBatch>> result;
            if (!hasStoredRows) {
                result = selectGroups(null, snapshot.flushedPosition());
            } else if (completeStart == 0 && snapshot.repairCount() == 0 && summary == null) {
                // The flushed generations that are still in memory have all stored rows.
                result = selectGroups(null, 0);
            } else if (summary != null
                    && summary.flushedPosition() >= completeStart
                    && summary.flushedPosition() <= snapshot.flushedPosition()) {
                result = selectGroups(summary, summary.flushedPosition());
            } else {
                result = Optional.empty();
            }
            summaries.countSearch(result.isPresent());
            return result;
        }

        /// Takes rows of the tablet, with all columns, and returns the memory of all so far.
        public long addStoredRows(ColumnBatch rows) {
            SliceMap slices = storedSlices == null ? new SliceMap(layout, Long.MAX_VALUE) : storedSlices;
            storedSlices = slices;
            try {
                for (EncodedSegment delta : hasOverflowed
                        ? List.<EncodedSegment>of()
                        : encoder.get().encodeBatch(layout.schema, rows)) {
                    DeltaBlock.listBlocks(SliceMap.padDelta(delta.bytes()))
                            .forEach(block -> slices.addBlock(block, other -> other == hash, 1));
                }
            } catch (CinderException _) {
                hasOverflowed = true;
            }
            return slices.getSizeBytes();
        }

        /// Follows [#addStoredRows] for all rows with the hash columns of the scan. Returns nothing if they
        /// are in several slices, or have very large totals.
        public Optional<Iterator<ColumnBatch>> searchStoredRows() {
            List<Slice> slices = storedSlices == null ? List.of() : storedSlices.getSlices(hash);
            if (hasOverflowed || slices.size() > 1 || slices.stream().anyMatch(Slice::hasUpperLimbs)) {
                return Optional.empty();
            }
            if (slices.isEmpty()) {
                return selectGroups(null, snapshot.flushedPosition());
            }
            int keptCount = Math.max(SliceSummary.MIN_KEPT_COUNT, SliceSummary.KEPT_GROUPS_PER_RESULT * limit);
            summaries.putSummary(
                    tabletId,
                    SliceSummary.summarizeGroups(
                            snapshot.repairCount(), snapshot.flushedPosition(), slices.getFirst(), keptCount));
            return selectGroups(
                    SliceSummary.ofAllGroups(snapshot.repairCount(), snapshot.flushedPosition(), slices.getFirst()),
                    snapshot.flushedPosition());
        }

        /// @param summary of the rows through `startPosition`; null if none of them has the hash
        private Optional<Iterator<ColumnBatch>> selectGroups(@Nullable SliceSummary summary, long startPosition) {
            List<Generation> later = listGenerations(startPosition);
            if (later.size() > MAX_COMBINED_GENERATION_COUNT) {
                return Optional.empty();
            }
            // The reads below are nested, so all but the first run under the lock.
            later.forEach(generation -> generation.limitBacklog(snapshot.position()));
            return readGenerations(summary, later, new ArrayList<>())
                    .map(groups -> new SliceDecoder(layout, groups.iterator(), MAX_RESULT_ROW_COUNT));
        }

        /// Keeps each generation at the snapshot's position until the groups are selected.
        private Optional<List<Slice>> readGenerations(
                @Nullable SliceSummary summary, List<Generation> later, List<List<Slice>> slices) {
            if (slices.size() < later.size()) {
                return later.get(slices.size()).readSlices(snapshot.position(), other -> other == hash, map -> {
                    slices.add(map.getSlices(hash));
                    return readGenerations(summary, later, slices);
                });
            }
            List<Slice> buffered = slices.stream().flatMap(List::stream).toList();
            if (summary == null && buffered.isEmpty()) {
                return Optional.of(List.of());
            }
            SliceSummary stored = summary != null
                    ? summary
                    : SliceSummary.ofAllGroups(0, 0, buffered.getFirst().createEmpty(0));
            if (!slices.stream().allMatch(stored::canCombine)) {
                return Optional.empty();
            }
            try {
                return Optional.ofNullable(new TopGroupsSelector(stored, buffered, word, limit).selectGroups())
                        .map(List::of);
            } catch (CinderException _) {
                // The totals of a group have a sum that only the general operators can hold.
                return Optional.empty();
            }
        }
    }
}
