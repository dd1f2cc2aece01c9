package io.cinder.storage.remote;

import io.cinder.core.codec.RecordCodec;
import io.cinder.core.codec.StoredFormats;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.storage.segment.SegmentVersion;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The end of a remote file, format version 1.
///
///     File  := Segment* Index
///     Index := formatVersion:int32 record checksum:int32
///
/// Segments have the format that replicas store. Integers are big-endian, `record` is this one as [RecordCodec] encodes
/// it, and the checksum is the CRC32C of the preceding bytes of the index. It repeats each footer, so one request opens
/// all segments.
///
/// @param segments in the order of the file
record RemoteFileIndex(long fileId, List<Entry> segments) {
    private static final int FORMAT_VERSION = 1;
    private static final RecordCodec<RemoteFileIndex> CODEC = RecordCodec.of(RemoteFileIndex.class);

    /// @param binding null for a merged segment
    record Entry(long sizeBytes, byte[] footer, @Nullable SegmentVersion binding) {}

    static RemoteFileIndex decodeIndex(RemoteRange file, ByteBuffer encoded) {
        ByteBuffer bytes = encoded.slice();
        int checksumOffset = bytes.remaining() - Integer.BYTES;
        if (bytes.getInt(checksumOffset) != StoredFormats.computeChecksum(bytes.slice(0, checksumOffset))) {
            throw createDamageError(file, "does not match its checksum");
        }
        StoredFormats.checkVersion("the remote file " + file.getDirectory(), bytes.getInt(), FORMAT_VERSION);
        RemoteFileIndex index = CODEC.decode(bytes.limit(checksumOffset));
        if (index.fileId != file.fileId()) {
            throw createDamageError(file, "is that of another file");
        }
        return index;
    }

    ByteBuffer encodeIndex() {
        byte[] record = CODEC.encode(this);
        ByteBuffer bytes = ByteBuffer.allocate(record.length + 2 * Integer.BYTES)
                .putInt(FORMAT_VERSION)
                .put(record);
        return bytes.putInt(StoredFormats.computeChecksum(bytes.slice(0, bytes.position())))
                .flip();
    }

    private static CinderException createDamageError(RemoteRange file, String problem) {
        return new CinderException(
                ErrorCode.CORRUPT_DATA, "The index of the remote file %s %s".formatted(file.getDirectory(), problem));
    }
}
