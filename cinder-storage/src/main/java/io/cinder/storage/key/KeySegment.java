package io.cinder.storage.key;

import com.google.common.collect.Range;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.StringDictionary;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.ColumnMask;
import io.cinder.core.schema.KeyBucket;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.BucketFunction;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.KeyFilter;
import io.cinder.storage.segment.KeyIndex;
import io.cinder.storage.segment.ResolutionStamp;
import io.cinder.storage.segment.RowBitmap;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.SnapshotPositions;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// An open segment of a key tablet, with what the replica has derived for it and cached of its index. Thread-safe.
final class KeySegment implements AutoCloseable {
    private static final int OVERHEAD_BYTES = 512;
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private final Segment segment;
    private final VersionSet rowsetVersions;
    private final VersionSet versions;
    private final long rowCount;
    private final KeyIndex index;
    private final boolean hasOnlyTombstones;
    private final @Nullable ResolutionStamp stamp;
    private final KeyMemory memory;
    private final MemoryReservation indexMemory;
    private final MemoryReservation vectorMemory;

    // By row group. The elements are immutable, so a read without the lock at worst misses one.
    private final KeyIndex.@Nullable Directory[] directories;
    private final @Nullable KeyFilter[] filters;

    private final Map<Integer, Long> firstVersionsByEpoch = new ConcurrentHashMap<>();
    private final Map<Integer, List<ColumnMask>> masksByRowGroup = new ConcurrentHashMap<>();
    private final Map<List<Object>, long[]> foreignRows = new ConcurrentHashMap<>();
    private final CompletedChunkCache completedChunks;
    private volatile @Nullable SupersededRows vector;
    private volatile @Nullable Reverts lastReverts;
    private volatile @Nullable Range<TransactionId> transactionRange;
    private volatile boolean hasReadFailure;
    private volatile boolean isObsolete;
    private volatile long columnBytes;

    private record Reverts(TransactionSet transactions, VersionSet versions) {}

    /// @param selection with the versions of the segment's rowset
    KeySegment(SegmentSelection selection, KeyMemory memory) {
        this.memory = memory;
        segment = selection.segment();
        rowsetVersions = selection.versions();
        rowCount = segment.getRowCount();
        versions = rowsetVersions.intersect(VersionSet.ofRange(segment.getMinVersion(), segment.getMaxVersion()));
        index = segment.openKeyIndex();
        hasOnlyTombstones = index.countTombstones() == rowCount;
        stamp = segment.findResolutionStamp();
        directories = new KeyIndex.Directory[segment.getRowGroupCount()];
        filters = new KeyFilter[segment.getRowGroupCount()];
        completedChunks = new CompletedChunkCache(memory.completions());
        vectorMemory = memory.vectors().openReservation("a delete vector");
        indexMemory = memory.indexes().openReservation("a key index");
        indexMemory.forceAddBytes(OVERHEAD_BYTES + segment.getFooterMemoryBytes());
    }

    Segment getSegment() {
        return segment;
    }

    /// Returns the versions of its rowset that it may have rows of. Rows of other versions are hidden.
    VersionSet getVersions() {
        return versions;
    }

    long getRowCount() {
        return rowCount;
    }

    boolean hasRows() {
        return rowCount > 0 && !versions.isEmpty();
    }

    boolean hasOnlyTombstones() {
        return hasOnlyTombstones;
    }

    KeyIndex getIndex() {
        return index;
    }

    @Nullable
    ResolutionStamp getStamp() {
        return stamp;
    }

    boolean hasStamp(ResolutionStamp.Kind kind) {
        return stamp != null && stamp.kind() == kind;
    }

    /// Returns the reverted loads of its rowset whose rows have been erased.
    VersionSet getErasedReverts() {
        return stamp != null && stamp.kind() == ResolutionStamp.Kind.ERASURE
                ? stamp.revertedVersions().intersect(rowsetVersions)
                : VersionSet.EMPTY;
    }

    /// Returns whether it stands for erased rows from which those of `version` may have inherited.
    boolean hasErasedRowsBefore(long version) {
        return stamp != null
                && stamp.kind() == ResolutionStamp.Kind.ERASURE
                && rowsetVersions.getMinVersion() <= version
                && version <= stamp.version();
    }

    /// Returns whether it has incomplete rows whose predecessors are erased, so that repair must replace it.
    boolean isObsolete() {
        return isObsolete;
    }

    void markObsolete() {
        isObsolete = true;
    }

    CompletedChunkCache getCompletedChunks() {
        return completedChunks;
    }

    /// Returns the stored values. It blocks.
    ColumnChunk readChunk(int rowGroupIndex, Column column) {
        return runRead(() -> segment.readChunk(rowGroupIndex, column));
    }

    /// It blocks.
    ColumnChunk readMaskChunk(int rowGroupIndex, TableSchema schema) {
        return readChunk(
                rowGroupIndex,
                schema.columns()
                        .get(schema.getColumnIndex(schema.getReplaceColumns().maskColumnId())));
    }

    /// Returns the masks of a row group by their codes. It blocks at the first call.
    List<ColumnMask> listMasks(int rowGroupIndex, TableSchema schema) {
        return !index.hasPartialRows(rowGroupIndex)
                ? List.of()
                : masksByRowGroup.computeIfAbsent(rowGroupIndex, _ -> {
                    StringDictionary texts =
                            readMaskChunk(rowGroupIndex, schema).getDictionary();
                    indexMemory.forceAddBytes(
                            (long) OVERHEAD_BYTES * texts.getEntryCount() + 8L * texts.getSizeBytes());
                    return IntStream.range(0, texts.getEntryCount())
                            .mapToObj(code -> ColumnMask.parse(texts.getString(code)))
                            .toList();
                });
    }

    /// Returns the size of its values, without its index and its fixed overhead.
    long getColumnBytes(TableSchema schema) {
        if (columnBytes == 0) {
            columnBytes = schema.getVisibleColumns().stream()
                    .flatMapToLong(column -> IntStream.range(0, segment.getRowGroupCount())
                            .mapToLong(rowGroupIndex -> segment.getChunkSizeBytes(rowGroupIndex, column)))
                    .sum();
        }
        return columnBytes;
    }

    /// Sets the bit of each row of a row group that is not in `bucket`. It blocks, unless they are cached.
    void readForeignRows(int rowGroupIndex, KeyBucket bucket, TableSchema schema, long[] words) {
        List<Object> key = List.of(rowGroupIndex, bucket);
        long[] foreign = foreignRows.get(key);
        if (foreign == null) {
            foreign = computeForeignRows(rowGroupIndex, bucket, schema);
            if (indexMemory.tryAddBytes(ENTRY_OVERHEAD_BYTES + (long) Long.BYTES * foreign.length)) {
                foreignRows.put(key, foreign);
            }
        }
        for (int index = 0; index < words.length; index++) {
            words[index] |= foreign[index];
        }
    }

    /// Sets the bit of each tombstone of a row group in `words`. It blocks.
    void readTombstones(int rowGroupIndex, long[] words) {
        runRead(() -> {
            index.readTombstones(rowGroupIndex, words);
            return words;
        });
    }

    @Nullable
    SupersededRows getVector() {
        return vector;
    }

    void setVector(@Nullable SupersededRows newVector) {
        vector = newVector;
        updateVectorMemory();
    }

    /// Frees the log of its vector.
    void trimVector() {
        SupersededRows current = vector;
        if (current != null) {
            current.raiseMinVersion(current.getCheckedVersion());
            updateVectorMemory();
        }
    }

    synchronized void updateVectorMemory() {
        SupersededRows current = vector;
        vectorMemory.forceAddBytes((current == null ? 0 : current.getSizeBytes()) - vectorMemory.getSizeBytes());
    }

    /// Returns whether a read of its index has found damage, which its reader may attribute to another segment.
    boolean hasReadFailure() {
        return hasReadFailure;
    }

    /// Returns the versions of its rows that `reverts` contains. It blocks, unless the previous call had that
    /// instance.
    VersionSet findRevertedVersions(TransactionSet reverts) {
        if (reverts.bounds().length == 0 || !hasRows()) {
            return VersionSet.EMPTY;
        }
        Reverts last = lastReverts;
        if (last == null || !last.transactions().equals(reverts)) {
            last = new Reverts(reverts, runRead(() -> readRevertedVersions(reverts)));
            lastReverts = last;
        }
        return last.versions();
    }

    /// Returns the first of its versions that was assigned after `epoch`, or the maximum. It blocks at the first
    /// call.
    long findFirstVersionAfter(int epoch) {
        return firstVersionsByEpoch.computeIfAbsent(epoch, _ -> {
            // The transaction IDs of an epoch start where its snapshot positions do.
            long firstId = SnapshotPositions.computePosition(epoch + 1, 0);
            return runRead(segment::readVersions).stream()
                    .filter(entry -> entry.transactionId().value() >= firstId && versions.contains(entry.version()))
                    .mapToLong(SegmentVersion::version)
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
        });
    }

    /// Returns the number of its rows whose version is not in `selected`. It blocks if there may be any.
    long countRowsOutside(VersionSet selected) {
        return selected.containsRange(segment.getMinVersion(), segment.getMaxVersion())
                ? 0
                : rowCount
                        - SegmentVersion.sumRowCounts(runRead(
                                () -> SegmentSelection.readVersions(List.of(new SegmentSelection(segment, selected)))));
    }

    /// It blocks unless the directory is cached.
    KeyIndex.Directory readDirectory(int rowGroupIndex) {
        KeyIndex.Directory directory = directories[rowGroupIndex];
        if (directory == null) {
            directory = runRead(() -> index.readDirectory(rowGroupIndex));
            cacheDirectory(rowGroupIndex, directory);
        }
        return directory;
    }

    @Nullable
    KeyFilter findCachedFilter(int rowGroupIndex) {
        return filters[rowGroupIndex];
    }

    /// Reads a filter into the cache. The filters of large segments leave room for those of small ones, which save
    /// more reads per byte. It blocks.
    synchronized void cacheFilter(int rowGroupIndex) {
        long sizeBytes = (long) ENTRY_OVERHEAD_BYTES + KeyFilter.computeSizeBytes(segment.getRowCount(rowGroupIndex));
        if (filters[rowGroupIndex] == null
                && memory.indexes().getAvailableBytes() >= sizeBytes * filters.length
                && indexMemory.tryAddBytes(sizeBytes)) {
            filters[rowGroupIndex] = runRead(() -> index.readFilter(rowGroupIndex));
        }
    }

    /// Runs a read of this segment, and remembers damage.
    <T> T runRead(Supplier<T> read) {
        try {
            return read.get();
        } catch (CinderException failure) {
            if (TabletSnapshot.isDamage(failure)) {
                hasReadFailure = true;
            }
            throw failure;
        }
    }

    /// Releases its memory. Running readers may continue.
    @Override
    public void close() {
        indexMemory.close();
        vectorMemory.close();
        completedChunks.close();
    }

    private long[] computeForeignRows(int rowGroupIndex, KeyBucket bucket, TableSchema schema) {
        int count = segment.getRowCount(rowGroupIndex);
        List<ColumnVector> vectors = new ArrayList<>();
        for (int columnId : schema.hashColumnIds()) {
            Column column = schema.columns().get(schema.getColumnIndex(columnId));
            vectors.add(ColumnVector.create(column.type(), count));
            readChunk(rowGroupIndex, column).decodeRows(0, count, vectors.getLast());
        }
        long[] hashes = BucketFunction.computeHashes(vectors, count);
        long[] words = RowBitmap.allocateWords(count);
        for (int row = 0; row < count; row++) {
            words[row / Long.SIZE] |= bucket.containsHash(hashes[row]) ? 0 : 1L << row;
        }
        return words;
    }

    private synchronized void cacheDirectory(int rowGroupIndex, KeyIndex.Directory directory) {
        if (directories[rowGroupIndex] == null
                && indexMemory.tryAddBytes((long) ENTRY_OVERHEAD_BYTES + index.getDirectoryBytes(rowGroupIndex))) {
            directories[rowGroupIndex] = directory;
        }
    }

    private VersionSet readRevertedVersions(TransactionSet reverts) {
        Range<TransactionId> range = transactionRange;
        if (range == null) {
            range = segment.readTransactionRange();
            transactionRange = range;
        }
        if (reverts.isUniformBetween(range.lowerEndpoint(), range.upperEndpoint())
                && !reverts.contains(range.lowerEndpoint())) {
            return VersionSet.EMPTY;
        }
        return VersionSet.unionOf(segment.readVersions().stream()
                        .filter(entry -> reverts.contains(entry.transactionId()))
                        .map(entry -> VersionSet.of(entry.version()))
                        .toList())
                .intersect(versions);
    }
}
