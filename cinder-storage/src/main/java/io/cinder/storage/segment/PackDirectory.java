package io.cinder.storage.segment;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.TransactionId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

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
    private final List<Page> pages;

    /// @param offset that of the load segment in the pack
    /// @param sizeBytes that of the load segment
    public record Page(long offset, int sizeBytes, long version, TransactionId transactionId) {
        public boolean isMember() {
            return version > 0;
        }
    }

    PackDirectory(SegmentSource source, SegmentFooter footer) {
        this.source = source;
        this.footer = footer;
        SegmentSection section = requireNonNull(footer.findSection(SegmentSection.PACK_MEMBERS));
        var header = new ByteReader(section.header(), 0);
        pages = new ArrayList<>(section.pageLengths().length);
        long pageOffset = 0;
        for (int pageLength : section.pageLengths()) {
            pages.add(new Page(
                    pageOffset + PAGE_HEADER_BYTES,
                    header.readCount(),
                    header.readVarint(),
                    new TransactionId(header.readVarint())));
            pageOffset += pageLength;
        }
    }

    /// Returns the length of the page whose load segment has `sizeBytes` and starts at `offset`.
    ///
    /// A page ends at a block boundary, unless its segment is smaller than a block.
    public static int computePageLength(long offset, long sizeBytes) {
        long endOffset = offset + sizeBytes + SegmentFormat.CHECKSUM_BYTES;
        long paddingBytes = sizeBytes < BLOCK_BYTES ? 0 : Math.floorMod(-endOffset, BLOCK_BYTES);
        return Math.toIntExact(endOffset + paddingBytes - (offset - PAGE_HEADER_BYTES));
    }

    public List<Page> getPages() {
        return pages;
    }

    /// Returns the indexes of the pages whose bounds overlap all of `ranges`. It may block.
    public BitSet selectPages(List<KeyRange> ranges) {
        var selected = new BitSet();
        List<KeyRange> partialRanges = new ArrayList<>(ranges.size());
        for (KeyRange range : ranges) {
            ColumnBounds bounds = footer.findBounds(range.columnId());
            if (bounds != null && !range.overlapsBounds(bounds)) {
                return selected;
            }
            if (bounds != null && !range.containsBounds(bounds)) {
                partialRanges.add(range);
            }
        }
        selected.set(0, pages.size());
        for (int rangeIndex = 0; rangeIndex < partialRanges.size() && !selected.isEmpty(); rangeIndex++) {
            KeyRange range = partialRanges.get(rangeIndex);
            ByteReader input = readBoundsPage(footer.findColumnIndex(range.columnId()));
            for (int index = 0; index < pages.size(); index++) {
                ColumnBounds bounds = ColumnBounds.read(input);
                if (bounds == null || !range.overlapsBounds(bounds)) {
                    selected.clear(index);
                }
            }
        }
        return selected;
    }

    /// Verifies the checksums that the loaders have computed. Those of the pages cover only what happened later.
    void verifyMembers() {
        for (Page page : pages) {
            if (page.isMember()) {
                Segment.open(SegmentSource.of(source.readRange(page.offset(), page.sizeBytes())))
                        .verifyChecksums();
            }
        }
    }

    private ByteReader readBoundsPage(int columnIndex) {
        Page last = pages.getLast();
        long offset = last.offset() - PAGE_HEADER_BYTES + computePageLength(last.offset(), last.sizeBytes());
        int[] lengths =
                requireNonNull(footer.findSection(SegmentSection.MEMBER_BOUNDS)).pageLengths();
        for (int index = 0; index < columnIndex; index++) {
            offset += lengths[index];
        }
        int length = lengths[columnIndex];
        return ByteReader.openSection(source.readRange(offset, length), 0, length, "member bounds");
    }
}
