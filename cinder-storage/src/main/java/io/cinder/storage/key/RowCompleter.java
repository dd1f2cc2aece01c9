package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cinder.core.batch.LongVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TableSchema;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.ComputedChunks;
import io.cinder.storage.segment.ResolutionStamp;
import io.cinder.storage.segment.RowGroupSlices;
import io.cinder.storage.segment.RowGroupSlices.Slice;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.StringLengths;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Gives the partial rows of one [KeyView] the values that they inherit. Thread-safe; its reads block.
///
/// A merge stores those values, and keeps the mask. They hold for as long as the reverts up to the row's version are
/// those of the segment's stamp. Any other partial row is *incomplete*, and is read through a [CompletionPlan].
///
/// A load does not know the size of what its rows inherit. So the [StringLengths] of all segments decide into how many
/// slices its row groups are divided for their readers.
final class RowCompleter {
    /// Small segments are completed together, because each reads nearly all row groups of the large ones.
    private static final int MAX_BATCH_ROW_COUNT = 1 << 16;

    /// Bounds the inherited strings of a slice, unless it has one row. That is twice the limit of a stored row group,
    /// as the bound is up to twice their size.
    private static final int MAX_SLICE_STRING_BYTES = 4 << 20;

    /// Four row groups of a load, whose plans take about 2 MB.
    private static final int MAX_RECENT_PLAN_ROW_COUNT = 1 << 13;

    private final TableSchema schema;
    private final VersionSet revertedVersions;
    private final List<KeySegment> segments;
    private final Map<KeySegment, Chunks> incomplete = new LinkedHashMap<>();
    private final StringLengths stringLengths;

    /// A scan reads the columns of a row group one after the other.
    private final Supplier<Cache<List<RowGroup>, CompletionPlan>> recentPlans =
            Suppliers.memoize(() -> CacheBuilder.newBuilder()
                    .concurrencyLevel(1)
                    .maximumWeight(MAX_RECENT_PLAN_ROW_COUNT)
                    .<List<RowGroup>, CompletionPlan>weigher((batch, _) ->
                            batch.stream().mapToInt(RowGroup::getRowCount).sum())
                    .build());

    /// The segments that may have a row from which an incomplete one inherits.
    private final List<Donor> donors = new ArrayList<>();

    /// @param versions its effective ones
    /// @param completeVersion its rows up to this version have valid values in all columns
    record Donor(KeySegment segment, VersionSet versions, long completeVersion) {}

    record RowGroup(Donor donor, Slice slice) {
        int getIndex() {
            return slice.rowGroupIndex();
        }

        int getRowCount() {
            return slice.rowCount();
        }
    }

    /// @param segments all of `view`, whose reverts are known
    RowCompleter(TableSchema schema, KeyView view, List<KeySegment> segments) {
        this.schema = schema;
        this.segments = segments;
        revertedVersions = view.getRevertedVersions();
        List<Donor> incompleteDonors = new ArrayList<>();
        long firstIncompleteVersion = Long.MAX_VALUE;
        for (KeySegment segment : segments) {
            if (segment.getIndex().hasPartialRows()) {
                Donor donor = createDonor(segment, view);
                VersionSet versions =
                        donor.versions().subtract(KeyView.limitVersions(donor.versions(), donor.completeVersion()));
                if (!versions.isEmpty()) {
                    incompleteDonors.add(donor);
                    firstIncompleteVersion = Math.min(firstIncompleteVersion, versions.getMinVersion());
                }
            }
        }
        for (KeySegment segment : incompleteDonors.isEmpty() ? List.<KeySegment>of() : segments) {
            // A merge also completes the rows of other buckets, which are history whether or not they are superseded.
            boolean isSuperseded = view.isHistory(segment)
                    && view.getStampedVersion(segment) < firstIncompleteVersion
                    && segment.getIndex().getHashSpread().isWithin(view.getBucket());
            if (segment.hasRows()
                    && !isSuperseded
                    && !view.getEffectiveVersions(segment).isEmpty()) {
                donors.add(createDonor(segment, view));
            }
        }
        stringLengths = sumStringLengths();
        int sliceRowCount = stringLengths.computeMaxRowCount(MAX_BATCH_ROW_COUNT, MAX_SLICE_STRING_BYTES);
        incompleteDonors.forEach(donor -> incomplete.put(donor.segment(), new Chunks(donor, sliceRowCount)));
    }

    boolean hasIncompleteRows() {
        return !incomplete.isEmpty();
    }

    boolean isIncomplete(KeySegment segment) {
        return incomplete.containsKey(segment);
    }

    /// Returns the rows of `segment` with the values that they inherit.
    Segment openSegment(KeySegment segment) {
        Chunks chunks = incomplete.get(segment);
        return chunks == null ? segment.getSegment() : segment.getSegment().withChunks(chunks);
    }

    /// Returns the sequence values of a stored row group, or null if its key index has them.
    @Nullable
    LongVector readSequences(KeySegment segment, int rowGroupIndex) {
        Chunks chunks = incomplete.get(segment);
        Column sequence = chunks == null ? null : schema.findSequenceColumn().orElse(null);
        if (chunks == null || sequence == null) {
            return null;
        }
        var rowGroup = new RowGroup(
                chunks.donor, new Slice(rowGroupIndex, 0, segment.getSegment().getRowCount(rowGroupIndex)));
        if (!inheritsColumn(rowGroup, sequence)) {
            return null;
        }
        var values = new LongVector(sequence.type(), 0);
        requireNonNull(completeChunks(rowGroup, List.of(sequence)).get(sequence))
                .decodeRows(0, rowGroup.getRowCount(), values);
        return values;
    }

    private Donor createDonor(KeySegment segment, KeyView view) {
        ResolutionStamp stamp = segment.getStamp();
        long completeVersion = 0;
        if (stamp != null) {
            VersionSet stamped = stamp.revertedVersions();
            VersionSet changed = stamped.subtract(revertedVersions).union(revertedVersions.subtract(stamped));
            completeVersion = changed.isEmpty() ? stamp.version() : changed.getMinVersion() - 1;
        }
        return new Donor(segment, view.getEffectiveVersions(segment), completeVersion);
    }

    /// Returns the lengths of all strings that a row can inherit.
    private StringLengths sumStringLengths() {
        var total = new StringLengths();
        for (Donor donor : donors) {
            Segment segment = donor.segment().getSegment();
            StringLengths lengths = donor.segment().getIndex().decodeStringLengths();
            for (Column column : schema.columns()) {
                if (column.type().getPhysicalType() != PhysicalType.STRING) {
                    continue;
                }
                Column stored = column.findEarlierForm(segment.getNextColumnId());
                if (stored != null) {
                    total.addColumn(column.id(), lengths, stored.id());
                } else if (column.defaultValue() != null) {
                    total.addEntries(
                            column.id(), Utf8.encodedLength(column.defaultValue()), segment.getRowGroupCount());
                }
            }
        }
        return total;
    }

    private boolean inheritsColumn(RowGroup rowGroup, Column column) {
        return schema.isInheritable(column.id())
                && rowGroup.donor().segment().listMasks(rowGroup.getIndex(), schema).stream()
                        .anyMatch(mask -> !mask.containsColumn(column));
    }

    private Map<Column, ColumnChunk> completeChunks(RowGroup rowGroup, List<Column> columns) {
        Map<Column, ColumnChunk> chunks = new HashMap<>();
        boolean isSmall = isSmall(rowGroup.donor());
        // Concurrent readers would otherwise complete the same batch.
        synchronized (isSmall ? donors : chunks) {
            List<Column> missing = new ArrayList<>();
            for (Column column : columns) {
                ColumnChunk cached = getCache(rowGroup).findChunk(createCacheKey(rowGroup, column));
                if (cached == null) {
                    missing.add(column);
                } else {
                    chunks.put(column, cached);
                }
            }
            if (missing.isEmpty()) {
                return chunks;
            }
            List<RowGroup> batch = isSmall ? selectBatch(rowGroup, missing.getFirst()) : List.of(rowGroup);
            var plan = getPlan(batch);
            for (Column column : missing) {
                Iterator<RowGroup> members = batch.iterator();
                plan.encodeChunks(column, (chunk, sizeBytes) -> {
                    RowGroup member = members.next();
                    getCache(member).addChunk(createCacheKey(member, column), chunk, sizeBytes);
                    chunks.putIfAbsent(column, chunk);
                });
            }
        }
        return chunks;
    }

    private CompletionPlan getPlan(List<RowGroup> batch) {
        CompletionPlan plan = recentPlans.get().getIfPresent(batch);
        if (plan == null) {
            plan = new CompletionPlan(schema, donors, batch, this::checkPredecessorsExist);
            recentPlans.get().put(batch, plan);
        }
        return plan;
    }

    /// Returns `first`, and the other row groups of small segments that need `column` and can keep the result.
    private List<RowGroup> selectBatch(RowGroup first, Column column) {
        List<RowGroup> batch = new ArrayList<>(List.of(first));
        long freeBytes = getCache(first).getFreeBytes();
        long remainingCount = Math.min(
                        stringLengths.computeMaxRowCount(MAX_BATCH_ROW_COUNT, freeBytes),
                        freeBytes / estimateRowBytes())
                - first.getRowCount();
        for (Chunks chunks : incomplete.values()) {
            for (int index = 0; isSmall(chunks.donor) && index < chunks.slices.getCount(); index++) {
                var other = new RowGroup(chunks.donor, chunks.slices.getSlice(index));
                if (!other.equals(first)
                        && other.getRowCount() <= remainingCount
                        && getCache(other).findChunk(createCacheKey(other, column)) == null
                        && inheritsColumn(other, column)) {
                    batch.add(other);
                    remainingCount -= other.getRowCount();
                }
            }
        }
        return batch;
    }

    private static boolean isSmall(Donor donor) {
        return donor.segment().getRowCount() <= MAX_BATCH_ROW_COUNT;
    }

    private static CompletedChunkCache getCache(RowGroup rowGroup) {
        return rowGroup.donor().segment().getCompletedChunks();
    }

    private CompletedChunkCache.Key createCacheKey(RowGroup rowGroup, Column column) {
        VersionSet versions = rowGroup.donor().versions();
        return new CompletedChunkCache.Key(
                versions, KeyView.limitVersions(revertedVersions, versions.getMaxVersion()), rowGroup.slice(), column);
    }

    private long estimateRowBytes() {
        long sizeBytes = 0;
        long rowCount = 0;
        for (Donor donor : donors) {
            Segment segment = donor.segment().getSegment();
            sizeBytes += segment.getRowGroupCount() * segment.getMaxRowGroupBytes();
            rowCount += donor.segment().getRowCount();
        }
        return 1 + sizeBytes / rowCount;
    }

    /// A replica erases rows only once it has completed those that inherit from them. But repair can combine its
    /// rowset with another replica's incomplete one, which must then be replaced too.
    private void checkPredecessorsExist(Donor donor, long version) {
        for (KeySegment segment : segments) {
            if (segment.hasErasedRowsBefore(version)) {
                ResolutionStamp stamp = donor.segment().getStamp();
                if (stamp == null || revertedVersions.containsAll(stamp.revertedVersions())) {
                    donor.segment().markObsolete();
                }
                throw new CinderException(
                        ErrorCode.VERSION_NOT_AVAILABLE,
                        "The partial rows of version=%d inherit from rows that this replica has erased"
                                .formatted(version));
            }
        }
    }

    private final class Chunks implements ComputedChunks {
        private final Donor donor;
        private final RowGroupSlices slices;

        Chunks(Donor donor, int sliceRowCount) {
            this.donor = donor;
            slices = new RowGroupSlices(donor.segment().getSegment(), sliceRowCount);
        }

        @Override
        public RowGroupSlices getSlices() {
            return slices;
        }

        @Override
        public boolean changesColumn(int columnId) {
            return schema.isInheritable(columnId);
        }

        @Override
        public List<ColumnChunk> readChunks(int sliceIndex, List<Column> columns) {
            Slice slice = slices.getSlice(sliceIndex);
            var rowGroup = new RowGroup(donor, slice);
            List<Column> inherited = columns.stream()
                    .filter(column -> inheritsColumn(rowGroup, column))
                    .toList();
            Map<Column, ColumnChunk> chunks = inherited.isEmpty() ? Map.of() : completeChunks(rowGroup, inherited);
            return columns.stream()
                    .map(column -> requireNonNullElseGet(
                            chunks.get(column),
                            () -> donor.segment()
                                    .readChunk(slice.rowGroupIndex(), column)
                                    .sliceRows(column.type(), slice.startRow(), slice.rowCount())))
                    .toList();
        }

        @Override
        public int getNextColumnId() {
            return donors.stream()
                    .mapToInt(other -> other.segment().getSegment().getNextColumnId())
                    .max()
                    .orElseThrow();
        }

        @Override
        public long estimateMaxRowGroupBytes() {
            int rowCount = slices.getMaxRowCount();
            return donor.segment().getSegment().getMaxRowGroupBytes()
                    + Math.max(rowCount * estimateRowBytes(), stringLengths.computeMaxBytes(rowCount));
        }
    }
}
