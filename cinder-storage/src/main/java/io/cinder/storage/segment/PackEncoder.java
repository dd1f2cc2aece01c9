package io.cinder.storage.segment;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.PhysicalType;
import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/// Encodes the pages of a pack, and the bytes that follow the last one; see [PackDirectory].
public final class PackEncoder {
    private PackEncoder() {}

    /// Returns the padding and the checksum that follow `segment`, which starts at `offset`.
    public static ByteBuffer encodePageEnd(long offset, ByteBuffer header, ByteBuffer segment) {
        int length =
                PackDirectory.computePageLength(offset, segment.remaining()) - header.remaining() - segment.remaining();
        int paddingBytes = length - SegmentFormat.CHECKSUM_BYTES;
        ByteBuffer end = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
        var checksum = new CRC32C();
        checksum.update(header.duplicate());
        checksum.update(segment.duplicate());
        checksum.update(end.array(), 0, paddingBytes);
        return end.putInt(paddingBytes, (int) checksum.getValue());
    }

    /// Returns the bytes that make `pages` a pack. It blocks to read the footers of the members.
    ///
    /// @param file has exactly `pages`
    public static ByteBuffer encodeDirectory(TableSchema schema, SegmentSource file, List<PackDirectory.Page> pages) {
        Map<PackDirectory.Page, Segment> members = new HashMap<>();
        var header = new ByteWriter();
        int[] pageLengths = new int[pages.size()];
        for (int index = 0; index < pages.size(); index++) {
            PackDirectory.Page page = pages.get(index);
            pageLengths[index] = PackDirectory.computePageLength(page.offset(), page.sizeBytes());
            header.writeVarint(page.sizeBytes());
            header.writeVarint(page.version());
            header.writeVarint(page.transactionId().value());
            if (page.isMember()) {
                members.put(page, Segment.open(file.slice(page.offset(), page.sizeBytes())));
            }
        }

        var output = new ByteWriter();
        var packBounds = new ByteWriter();
        int[] boundsLengths = new int[schema.columns().size()];
        for (int index = 0; index < boundsLengths.length; index++) {
            Column column = schema.columns().get(index);
            int start = output.getPosition();
            ColumnBounds union = ColumnBounds.EMPTY;
            if (column.type().getPhysicalType() == PhysicalType.LONG) {
                for (PackDirectory.Page page : pages) {
                    Segment member = members.get(page);
                    ColumnBounds bounds = member == null ? ColumnBounds.EMPTY : readBounds(member, column);
                    bounds.write(output);
                    union = union.union(bounds);
                }
            }
            union.write(packBounds);
            output.writeChecksum(start);
            boundsLengths[index] = output.getPosition() - start;
        }
        writeFooter(
                schema,
                List.of(
                        new SegmentSection(SegmentSection.PACK_MEMBERS, pageLengths, header.copyContents()),
                        new SegmentSection(SegmentSection.MEMBER_BOUNDS, boundsLengths, new byte[0]),
                        new SegmentSection(SegmentSection.COLUMN_BOUNDS, new int[0], packBounds.copyContents())),
                output);
        return output.getContents();
    }

    /// A segment has no bounds in its footer if it is one block, or older than the column.
    private static ColumnBounds readBounds(Segment member, Column column) {
        ColumnBounds bounds = member.findBounds(column.id());
        if (bounds == null) {
            bounds = ColumnBounds.EMPTY;
            for (int rowGroupIndex = 0; rowGroupIndex < member.getRowGroupCount(); rowGroupIndex++) {
                bounds = bounds.union(ColumnBounds.of(member.readChunk(rowGroupIndex, column)));
            }
        }
        return bounds;
    }

    private static void writeFooter(TableSchema schema, List<SegmentSection> sections, ByteWriter output) {
        int footerStart = output.getPosition();
        output.writeVarint(schema.columns().size());
        schema.columns().forEach(column -> output.writeSignedVarint(column.id()));
        output.writeVarint(0); // rowGroupCount
        output.writeVarint(0); // versionTableLength
        output.writeVarint(0); // minVersion
        output.writeVarint(0); // maxVersion
        output.writeVarint(schema.getNextColumnId());
        output.writeVarint(0); // maxRowGroupBytes
        output.writeVarint(KeyBounds.NONE.encoded().length);
        HashKeyIndex.NONE.writeDirectory(output);
        output.writeByte(0); // hasOnlyTabletBucket
        output.writeVarint(0); // minSnapshot
        sections.forEach(section -> section.write(output));
        SegmentFormat.finishFooter(footerStart, SegmentFormat.VERSION, output);
    }
}
