package io.cinder.storage.segment;

import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/// What a merge of a key table knew about all rows of its output. It is true on every replica. Immutable.
///
///     Stamp := kind:byte epoch:varint version:varint boundCount:varint bound:varint{boundCount} bucketCount:varint
///
/// @param epoch the cluster epoch, because a later one assigns versions again
/// @param version the tablet's version, which no row of the segment exceeds
/// @param revertedVersions the reverted ones of the versions up to `version`. Further reverts void the stamp.
/// @param bucketCount that of the partition, whose splits leave rows of other buckets in a tablet
public record ResolutionStamp(Kind kind, int epoch, long version, VersionSet revertedVersions, int bucketCount) {
    /// The ordinals are stored.
    public enum Kind {
        /// Each row wins its key at the version.
        CURRENT,

        /// Each row is superseded at the version, reverted, or in another bucket.
        HISTORY,

        /// The segment has no rows, and stands for erased rows of its rowset. The epoch and the version
        /// are those of the start of the history. `revertedVersions` are the reverted loads with erased
        /// rows, which stay reverted after the coordinators have forgotten them.
        ERASURE
    }

    /// Returns a segment of [Kind#ERASURE].
    ///
    /// @param minSnapshot see [Segment#getMinSnapshot]
    /// @param version that of the tablet at `minSnapshot`
    public static ByteBuffer encodeErasure(
            TableSchema schema, VersionSet revertedVersions, long minSnapshot, long version, int bucketCount) {
        var output = new ByteWriter();
        var writer = new SegmentWriter(output);
        writer.startSegment();
        new ResolutionStamp(
                        Kind.ERASURE, SnapshotPositions.getEpoch(minSnapshot), version, revertedVersions, bucketCount)
                .addSection(writer);
        writer.finishSegment(schema, schema.columns(), List.of(), minSnapshot);
        return output.getContents();
    }

    static ResolutionStamp read(byte[] header) {
        var input = new ByteReader(header, 0);
        Kind kind = Kind.values()[input.readByte()];
        int epoch = input.readCount();
        long version = input.readVarint();
        long[] bounds = new long[input.readCount()];
        Arrays.setAll(bounds, _ -> input.readVarint());
        return new ResolutionStamp(kind, epoch, version, VersionSet.fromArray(bounds), input.readCount());
    }

    @SuppressWarnings("EnumOrdinal") // The format specifies them.
    void addSection(SegmentWriter writer) {
        var header = new ByteWriter();
        header.writeByte(kind.ordinal());
        header.writeVarint(epoch);
        header.writeVarint(version);
        long[] bounds = revertedVersions.toArray();
        header.writeVarint(bounds.length);
        Arrays.stream(bounds).forEach(header::writeVarint);
        header.writeVarint(bucketCount);
        writer.addSection(SegmentSection.RESOLUTION_STAMP, header.copyContents(), List.of());
    }
}
