package io.cinder.storage.segment;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.TransactionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/// Locates the *members* of a *pack*: the segments of many loads of one tablet, which are stored, verified and copied
/// as one segment. Immutable.
///
/// A pack is a segment of format version 3 without row groups. Each page of its section `PACK_MEMBERS` has a header of
/// [#PAGE_HEADER_BYTES], which this class does not interpret, then a load segment, padding and the page's checksum. So
/// a file of such pages becomes a pack by appending to it; see [PackEncoder]. The header of that section is:
///
///     Header := (sizeBytes:varint version:varint transactionId:varint){pageCount}
///
/// The version is 0 for a page that is no member, because its load had not committed when the pack was sealed.
///
/// The pack's [ColumnBounds] cover all members. The section `MEMBER_BOUNDS` has a page for each column of the footer,
/// with the bounds of each page of `PACK_MEMBERS`. It is empty for a column without bounds.
public final class PackDirectory {
    public static final int PAGE_HEADER_BYTES = 48;

    /// The alignment that direct I/O needs.
    private static final int BLOCK_BYTES = 4096;

    private final SegmentSource source;
    private final SegmentFooter footer;
    private final SegmentSection members;

    /// @param offset that of the load segment in the pack
    /// @param sizeBytes that of the load segment
    public record Page(long offset, int sizeBytes, long version, TransactionId transactionId) {
        public boolean isMember() {
            return version > 0;
        }
    }

    PackDirectory(SegmentSource source, SegmentFooter footer, SegmentSection members) {
        this.source = source;
        this.footer = footer;
        this.members = members;
    }

    /// Returns the length of the page whose load segment has `sizeBytes` and starts at `offset`.
    ///
    /// A page ends at a block boundary, unless its segment is smaller than a block.
    public static int computePageLength(long offset, long sizeBytes) {
        long endOffset = offset + sizeBytes + SegmentFormat.CHECKSUM_BYTES;
        long paddingBytes = sizeBytes < BLOCK_BYTES ? 0 : Math.floorMod(-endOffset, BLOCK_BYTES);
        return Math.toIntExact(endOffset + paddingBytes - (offset - PAGE_HEADER_BYTES));
    }

    public List<Page> decodePages() {
        var header = new ByteReader(members.header(), 0);
        List<Page> pages = new ArrayList<>(members.pageLengths().length);
        long pageOffset = 0;
        for (int pageLength : members.pageLengths()) {
            pages.add(new Page(
                    pageOffset + PAGE_HEADER_BYTES,
                    header.readCount(),
                    header.readVarint(),
                    new TransactionId(header.readVarint())));
            pageOffset += pageLength;
        }
        return pages;
    }

    /// Returns the indexes of the pages whose bounds overlap all of `ranges`.
    ///
    /// @param boundsReader maps a column ID to the result of [#readPageBounds]
    public BitSet selectPages(List<KeyRange> ranges, IntFunction<long[]> boundsReader) {
        var selected = new BitSet();
        List<KeyRange> partialRanges = new ArrayList<>(ranges.size());
        for (KeyRange range : ranges) {
            ColumnBounds bounds = footer.findBounds(range.columnId());
            if (bounds != null && !range.overlapsBounds(bounds)) {
                return selected;
            }
            if (bounds != null && (range.getLowerLong() > bounds.min() || range.getUpperLong() < bounds.max())) {
                partialRanges.add(range);
            }
        }
        // The narrowest range is the likeliest to exclude every page.
        partialRanges.sort(Comparator.comparingDouble(this::computeCoveredFraction));
        selected.set(0, members.pageLengths().length);
        for (int rangeIndex = 0; rangeIndex < partialRanges.size() && !selected.isEmpty(); rangeIndex++) {
            KeyRange range = partialRanges.get(rangeIndex);
            selected.and(selectOverlappingPages(boundsReader.apply(range.columnId()), range));
        }
        return selected;
    }

    /// Returns the minimum and the maximum of each page, for a column that has bounds. It blocks.
    public long[] readPageBounds(int columnId) {
        int columnIndex = footer.findColumnIndex(columnId);
        int[] lengths =
                requireNonNull(footer.findSection(SegmentSection.MEMBER_BOUNDS)).pageLengths();
        long offset = Arrays.stream(members.pageLengths()).asLongStream().sum()
                + Arrays.stream(lengths, 0, columnIndex).asLongStream().sum();
        int length = lengths[columnIndex];
        ByteReader input = ByteReader.openSection(source.readRange(offset, length), 0, length, "member bounds");
        long[] values = new long[2 * members.pageLengths().length];
        for (int index = 0; index < values.length; index += 2) {
            ColumnBounds bounds = Objects.requireNonNullElse(ColumnBounds.read(input), ColumnBounds.EMPTY);
            values[index] = bounds.min();
            values[index + 1] = bounds.max();
        }
        return values;
    }

    /// Verifies the checksums that the loaders have computed. Those of the pages cover only what happened later.
    void verifyMembers() {
        for (Page page : decodePages()) {
            if (page.isMember()) {
                Segment.open(SegmentSource.of(source.readRange(page.offset(), page.sizeBytes())))
                        .verifyChecksums();
            }
        }
    }

    private double computeCoveredFraction(KeyRange range) {
        ColumnBounds bounds = requireNonNull(footer.findBounds(range.columnId()));
        double coveredWidth = (double) Math.min(range.getUpperLong(), bounds.max())
                - (double) Math.max(range.getLowerLong(), bounds.min());
        return (coveredWidth + 1) / ((double) bounds.max() - (double) bounds.min() + 1);
    }

    private static BitSet selectOverlappingPages(long[] bounds, KeyRange range) {
        long lower = range.getLowerLong();
        long upper = range.getUpperLong();
        var selected = new BitSet();
        for (int index = 0; index < bounds.length; index += 2) {
            if (lower <= bounds[index + 1] && bounds[index] <= upper) {
                selected.set(index / 2);
            }
        }
        return selected;
    }
}
