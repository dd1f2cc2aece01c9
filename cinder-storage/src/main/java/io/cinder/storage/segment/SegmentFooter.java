package io.cinder.storage.segment;

import com.google.common.primitives.Ints;
import io.cinder.core.codec.StoredFormats;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// The decoded footer of a segment; see [SegmentFormat].
///
/// @param chunkOffsets the start of each chunk, row group by row group, then the start of the version table
/// @param nextColumnId that of the writer's schema; an absent column with a lower ID had been dropped
/// @param maxRowGroupBytes the most memory that a merge needs for one row group
record SegmentFooter(
        int[] columnIds,
        int[] rowCounts,
        long[] chunkOffsets,
        int versionTableLength,
        long minVersion,
        long maxVersion,
        int nextColumnId,
        long maxRowGroupBytes,
        KeyBounds keyBounds,
        HashKeyIndex hashIndex,
        boolean hasOnlyTabletBucket,
        long minSnapshot,
        List<SegmentSection> sections) {
    /// One read covers the trailer and the footer of all but large or very wide segments.
    private static final int TAIL_READ_BYTES = 1024;

    /// The headers and fields of a [Segment], its footer and their parts.
    private static final int OBJECT_OVERHEAD_BYTES = 320;

    private static final int SECTION_OVERHEAD_BYTES = 64;

    private record Trailer(int footerLength, int formatVersion) {}

    static SegmentFooter read(SegmentSource source) {
        long sizeBytes = source.getSizeBytes();
        if (sizeBytes < SegmentFormat.TRAILER_BYTES) {
            throw new CinderException(ErrorCode.CORRUPT_DATA, "Truncated segment: sizeBytes=" + sizeBytes);
        }
        int tailLength = (int) Math.min(sizeBytes, TAIL_READ_BYTES);
        ByteBuffer tail = source.readRange(sizeBytes - tailLength, tailLength);
        Trailer trailer = readTrailer(tail, sizeBytes);
        int requiredLength = trailer.footerLength() + SegmentFormat.TRAILER_BYTES;
        if (requiredLength > tailLength) {
            tail = source.readRange(sizeBytes - requiredLength, requiredLength);
        }
        return parse(
                ByteReader.openSection(tail, tail.remaining() - requiredLength, trailer.footerLength(), "footer"),
                trailer);
    }

    /// Returns the position of a column among the chunks of a row group, or -1.
    int findColumnIndex(int columnId) {
        // Until a column is dropped, IDs are consecutive.
        int expectedIndex = columnId - columnIds[0];
        if (expectedIndex >= 0 && expectedIndex < columnIds.length && columnIds[expectedIndex] == columnId) {
            return expectedIndex;
        }
        return Ints.indexOf(columnIds, columnId);
    }

    /// With `columnIndex` equal to the column count, returns the end of the row group.
    long getChunkOffset(int rowGroupIndex, int columnIndex) {
        return chunkOffsets[rowGroupIndex * columnIds.length + columnIndex];
    }

    long getMemoryBytes() {
        long sectionBytes = 0;
        for (SegmentSection section : sections) {
            sectionBytes += SECTION_OVERHEAD_BYTES
                    + section.header().length
                    + (long) Integer.BYTES * section.pageLengths().length;
        }
        return OBJECT_OVERHEAD_BYTES
                + (long) Long.BYTES * chunkOffsets.length
                + (long) Integer.BYTES * (columnIds.length + rowCounts.length + hashIndex.wordCounts().length)
                + keyBounds.encoded().length
                + sectionBytes;
    }

    @Nullable
    SegmentSection findSection(int type) {
        for (SegmentSection section : sections) {
            if (section.type() == type) {
                return section;
            }
        }
        return null;
    }

    @Nullable
    ColumnBounds findBounds(int columnId) {
        SegmentSection section = findSection(SegmentSection.COLUMN_BOUNDS);
        int columnIndex = section == null ? -1 : findColumnIndex(columnId);
        return section == null || columnIndex < 0 ? null : ColumnBounds.find(section.header(), columnIndex);
    }

    long getSectionPagesOffset() {
        return getHashIndexOffset() + hashIndex.getSizeBytes();
    }

    long getVersionTableOffset() {
        return chunkOffsets[chunkOffsets.length - 1];
    }

    long getHashIndexOffset() {
        return getVersionTableOffset() + versionTableLength;
    }

    /// Returns the length of each section before the footer, with its checksum.
    long[] listSectionLengths() {
        LongStream.Builder lengths = LongStream.builder();
        for (int index = 1; index < chunkOffsets.length; index++) {
            lengths.add(chunkOffsets[index] - chunkOffsets[index - 1]);
        }
        if (versionTableLength > 0) {
            lengths.add(versionTableLength);
        }
        for (int pageIndex = 0; pageIndex < hashIndex.pageCount(); pageIndex++) {
            lengths.add(hashIndex.getPageLength(pageIndex));
        }
        sections.forEach(section -> Arrays.stream(section.pageLengths()).forEach(lengths::add));
        return lengths.build().toArray();
    }

    private static Trailer readTrailer(ByteBuffer tail, long sizeBytes) {
        ByteReader trailer = ByteReader.openSection(
                tail, tail.remaining() - SegmentFormat.TRAILER_BYTES, SegmentFormat.TRAILER_BYTES, "trailer");
        int footerLength = trailer.readInt();
        int formatVersion = trailer.readInt();
        int magic = trailer.readInt();
        if (magic != SegmentFormat.MAGIC
                || footerLength < SegmentFormat.CHECKSUM_BYTES
                || footerLength > sizeBytes - SegmentFormat.TRAILER_BYTES) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "Invalid segment trailer: magic=%08x, footerLength=%d, sizeBytes=%d"
                            .formatted(magic, footerLength, sizeBytes));
        }
        if (formatVersion != SegmentFormat.SINGLE_BUCKET_VERSION
                && formatVersion != SegmentFormat.SHARED_TABLET_VERSION) {
            StoredFormats.checkVersion("a segment", formatVersion, SegmentFormat.VERSION);
        }
        return new Trailer(footerLength, formatVersion);
    }

    private static SegmentFooter parse(ByteReader input, Trailer trailer) {
        int formatVersion = trailer.formatVersion();
        int endPosition = input.getPosition() + trailer.footerLength() - SegmentFormat.CHECKSUM_BYTES;
        int[] columnIds = new int[input.readCount()];
        for (int index = 0; index < columnIds.length; index++) {
            columnIds[index] = Math.toIntExact(input.readSignedVarint());
        }
        int[] rowCounts = new int[input.readCount()];
        long[] chunkOffsets = new long[rowCounts.length * columnIds.length + 1];
        int chunkIndex = 0;
        for (int rowGroupIndex = 0; rowGroupIndex < rowCounts.length; rowGroupIndex++) {
            rowCounts[rowGroupIndex] = input.readCount();
            for (int columnIndex = 0; columnIndex < columnIds.length; columnIndex++, chunkIndex++) {
                chunkOffsets[chunkIndex + 1] = chunkOffsets[chunkIndex] + input.readVarint();
            }
        }
        boolean isIndexed = formatVersion != SegmentFormat.SINGLE_BUCKET_VERSION;
        return new SegmentFooter(
                columnIds,
                rowCounts,
                chunkOffsets,
                input.readCount(),
                input.readVarint(),
                input.readVarint(),
                input.readCount(),
                input.readVarint(),
                isIndexed ? KeyBounds.read(input) : KeyBounds.NONE,
                isIndexed ? HashKeyIndex.readDirectory(input, rowCounts.length) : HashKeyIndex.NONE,
                formatVersion == SegmentFormat.VERSION ? input.readByte() != 0 : !isIndexed,
                input.getPosition() < endPosition ? input.readVarint() : 0,
                readSections(input, endPosition));
    }

    private static List<SegmentSection> readSections(ByteReader input, int endPosition) {
        List<SegmentSection> sections = new ArrayList<>();
        while (input.getPosition() < endPosition) {
            sections.add(SegmentSection.read(input));
        }
        return List.copyOf(sections);
    }
}
