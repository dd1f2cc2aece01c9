package io.cinder.storage.key;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.KeyBucket;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.storage.segment.ResolutionStamp;
import io.cinder.storage.segment.RowBitmap;
import io.cinder.storage.segment.RowMask;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/// The winning rows of a key tablet at one version, with one set of reverts. Thread-safe; its masks may block.
final class KeyView {
    private static final RowMask.RowGroupMask ALL_ROWS = (_, _, count) -> count;

    private final long version;
    private final int epoch;
    private final TableSchema schema;
    private final KeyBucket bucket;
    private final VersionSet revertedVersions;
    private final VersionSet effectiveVersions;
    private final RowCompleter completer;

    /// The segments that may have a winning row, each with its effective versions.
    private final List<Source> sources = new ArrayList<>();

    /// @param completer null unless the segment is incomplete
    record Source(
            KeySegment segment,
            VersionSet versions,
            @Nullable RowCompleter completer,
            AtomicReference<ProbingMask.@Nullable HotKey> hotKey) {
        private ProbingMask.Rival openRival() {
            return new ProbingMask.Rival(new KeyCursor(segment, versions, completer), hotKey);
        }
    }

    /// It blocks.
    ///
    /// @param segments hold every version up to `version`, and may hold later ones
    /// @param bucket the rows of other buckets count as superseded
    KeyView(
            TableSchema schema,
            List<KeySegment> segments,
            long version,
            TransactionSet reverts,
            int epoch,
            KeyBucket bucket) {
        this.schema = schema;
        this.bucket = bucket;
        this.version = version;
        this.epoch = epoch;
        checkErasuresHold(segments, version, epoch, bucket);
        VersionSet reverted = VersionSet.EMPTY;
        for (KeySegment segment : segments) {
            VersionSet found = segment.hasRows() ? segment.findRevertedVersions(reverts) : segment.getErasedReverts();
            reverted = found.isEmpty() ? reverted : reverted.union(found);
        }
        revertedVersions = limitVersions(reverted, version);
        effectiveVersions = VersionSet.ofRange(1, version).subtract(revertedVersions);
        completer = new RowCompleter(schema, this, segments);
        for (KeySegment segment : segments) {
            if (segment.hasRows() && !isHistory(segment)) {
                VersionSet versions = getEffectiveVersions(segment);
                if (!versions.isEmpty()) {
                    sources.add(new Source(segment, versions, findCompleter(segment), new AtomicReference<>()));
                }
            }
        }
    }

    long getVersion() {
        return version;
    }

    KeyBucket getBucket() {
        return bucket;
    }

    TableSchema getSchema() {
        return schema;
    }

    VersionSet getRevertedVersions() {
        return revertedVersions;
    }

    RowCompleter getCompleter() {
        return completer;
    }

    List<Source> getSources() {
        return sources;
    }

    /// Returns the versions of `segment` that are in the snapshot and not reverted.
    VersionSet getEffectiveVersions(KeySegment segment) {
        VersionSet versions = segment.getVersions();
        return effectiveVersions.containsAll(versions) ? versions : versions.intersect(effectiveVersions);
    }

    /// Returns whether the stamp of `segment` proves that none of its rows wins.
    boolean isHistory(KeySegment segment) {
        return segment.hasStamp(ResolutionStamp.Kind.HISTORY) && getStampedVersion(segment) > 0;
    }

    /// Returns the version of the stamp of `segment`, or 0 unless that holds for this view.
    long getStampedVersion(KeySegment segment) {
        ResolutionStamp stamp = segment.getStamp();
        return stamp != null
                        && stamp.epoch() == epoch
                        && stamp.version() <= version
                        && (stamp.kind() != ResolutionStamp.Kind.HISTORY || stamp.bucketCount() <= bucket.count())
                        && stamp.revertedVersions().equals(limitVersions(revertedVersions, stamp.version()))
                ? stamp.version()
                : 0;
    }

    /// Returns a stamp with this view's knowledge up to `stampedVersion`.
    ResolutionStamp createStamp(ResolutionStamp.Kind kind, long stampedVersion) {
        return new ResolutionStamp(
                kind, epoch, stampedVersion, limitVersions(revertedVersions, stampedVersion), bucket.count());
    }

    /// Returns the row of each key.
    List<SegmentSelection> selectWinners(boolean includesTombstones) {
        List<SegmentSelection> selections = new ArrayList<>(sources.size());
        for (Source source : sources) {
            KeySegment segment = source.segment();
            if (!includesTombstones && segment.hasOnlyTombstones()) {
                continue;
            }
            Segment completed = completer.openSegment(segment);
            selections.add(new SegmentSelection(
                    completed,
                    source.versions(),
                    completed.convertMask(index -> openRowGroup(segment, index, includesTombstones))));
        }
        return selections;
    }

    /// Returns for each row group the rows that no other row supersedes. That is arbitrary for the rows outside
    /// [#getEffectiveVersions]. It blocks.
    List<RowBitmap> readWinners(KeySegment segment, Runnable checkActive) {
        List<RowBitmap> bitmaps = new ArrayList<>();
        for (int index = 0; index < segment.getSegment().getRowGroupCount(); index++) {
            checkActive.run();
            int rowCount = segment.getSegment().getRowCount(index);
            bitmaps.add(
                    isHistory(segment)
                            ? new RowBitmap(RowBitmap.allocateWords(rowCount)).invert()
                            : RowBitmap.copyOf(openRowGroup(segment, index, /* includesTombstones= */ true), rowCount));
        }
        return bitmaps;
    }

    /// Adds the rows of `segment` that win their keys to `winners`, and the superseded and reverted ones to `losers`.
    /// It blocks.
    ///
    /// @param segment has no version above the view's
    void splitRows(KeySegment segment, List<SegmentSelection> winners, List<SegmentSelection> losers) {
        VersionSet effective = getEffectiveVersions(segment);
        if (!effective.isEmpty()) {
            List<RowBitmap> bitmaps = readWinners(segment, () -> {});
            List<RowBitmap> inverted = bitmaps.stream().map(RowBitmap::invert).toList();
            Segment completed = completer.openSegment(segment);
            winners.add(new SegmentSelection(completed, effective, completed.convertMask(bitmaps::get)));
            if (hasLosers(segment, bitmaps)) {
                losers.add(new SegmentSelection(completed, effective, completed.convertMask(inverted::get)));
            }
        }
        VersionSet reverted = segment.getVersions().subtract(effective);
        if (!reverted.isEmpty()) {
            losers.add(new SegmentSelection(segment.getSegment(), reverted));
        }
    }

    /// Throws if a recovery of the coordinators has discarded a load whose predecessors are already erased. Its
    /// version is then missing, or belongs to a load of a later epoch. No merge removes that evidence, because it
    /// needs a view.
    private static void checkErasuresHold(List<KeySegment> segments, long version, int epoch, KeyBucket bucket) {
        for (KeySegment segment : segments) {
            ResolutionStamp stamp = segment.getStamp();
            if (stamp != null
                    && stamp.epoch() < epoch
                    && stamp.kind() == ResolutionStamp.Kind.ERASURE
                    && (version < stamp.version()
                            || bucket.count() < stamp.bucketCount()
                            || segments.stream()
                                    .anyMatch(other -> other.hasRows()
                                            && other.getVersions().getMinVersion() <= stamp.version()
                                            && other.findFirstVersionAfter(stamp.epoch()) <= stamp.version()))) {
                throw new CinderException(
                        ErrorCode.VERSION_NOT_AVAILABLE,
                        "A recovery of the coordinators has lost loads up to version=%d of a key table, and the rows that they replaced are erased; restore the table, or truncate and load it again"
                                .formatted(stamp.version()));
            }
        }
    }

    private static boolean hasLosers(KeySegment segment, List<RowBitmap> winners) {
        for (int index = 0; index < winners.size(); index++) {
            if (winners.get(index).countHiddenRows(0, segment.getSegment().getRowCount(index)) > 0) {
                return true;
            }
        }
        return false;
    }

    private RowMask.RowGroupMask openRowGroup(KeySegment segment, int rowGroupIndex, boolean includesTombstones) {
        SupersededRows.Marks marks = findMarks(segment, rowGroupIndex);
        long[] words = marks == null ? null : marks.words();
        if (!includesTombstones && segment.getIndex().getTombstoneCount(rowGroupIndex) > 0) {
            words = words != null
                    ? words
                    : RowBitmap.allocateWords(segment.getSegment().getRowCount(rowGroupIndex));
            segment.readTombstones(rowGroupIndex, words);
        }
        if (!segment.getIndex().getHashSpread().isWithin(bucket)) {
            words = words != null
                    ? words
                    : RowBitmap.allocateWords(segment.getSegment().getRowCount(rowGroupIndex));
            segment.readForeignRows(rowGroupIndex, bucket, schema, words);
        }
        RowMask.RowGroupMask unmarked = words == null ? ALL_ROWS : new RowBitmap(words);
        long checkedVersion = marks == null ? getStampedVersion(segment) : marks.checkedVersion();
        if (checkedVersion >= version) {
            return unmarked;
        }
        // The rows of a version above the checked one have been compared with nothing.
        long comparedVersion = segment.getVersions().getMaxVersion() > checkedVersion ? 0 : checkedVersion;
        List<ProbingMask.Rival> rivals = new ArrayList<>();
        for (Source source : sources.reversed()) {
            // A current segment has each key once, whether or not its stamp holds.
            if (source.versions().getMaxVersion() > comparedVersion
                    && !(source.segment().equals(segment) && segment.hasStamp(ResolutionStamp.Kind.CURRENT))) {
                rivals.add(source.openRival());
            }
        }
        if (rivals.isEmpty()) {
            return unmarked;
        }
        var probing =
                new ProbingMask(new KeyCursor(segment, VersionSet.ALL, findCompleter(segment)), rowGroupIndex, rivals);
        return (firstRow, offsets, count) ->
                probing.selectRows(firstRow, offsets, unmarked.selectRows(firstRow, offsets, count));
    }

    private @Nullable RowCompleter findCompleter(KeySegment segment) {
        return completer.isIncomplete(segment) ? completer : null;
    }

    private SupersededRows.@Nullable Marks findMarks(KeySegment segment, int rowGroupIndex) {
        SupersededRows vector = segment.getVector();
        return vector != null && revertedVersions.equals(limitVersions(vector.getRevertedVersions(), version))
                ? vector.copyMarks(rowGroupIndex, version, bucket.count())
                : null;
    }

    static VersionSet limitVersions(VersionSet versions, long lastVersion) {
        return versions.isEmpty() || versions.getMaxVersion() <= lastVersion
                ? versions
                : versions.intersect(VersionSet.ofRange(1, lastVersion));
    }
}
