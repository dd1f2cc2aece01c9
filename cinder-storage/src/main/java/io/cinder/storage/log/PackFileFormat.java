package io.cinder.storage.log;

import io.cinder.core.codec.StoredFormats;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.replica.Prepare;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.segment.PackDirectory;
import io.cinder.storage.segment.PackEncoder;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Pack file, format version 1: the large segments that the loads of one tablet have written. Integers are big-endian.
///
///     File   := Page* directory?
///     Page   := Header segment:byte{sizeBytes} padding pageChecksum
///     Header := magic:int32 formatVersion:int32 transactionId:int64 tabletId:int64 segmentIndex:int32 rowCount:int32
///               sizeBytes:int32 fingerprint:int64 checksum:int32 (CRC32C of the preceding bytes of the header)
///
/// [PackDirectory] specifies the rest, with which the whole file is one segment. Only a start reads the headers, and
/// only those of the pages that its checkpoint does not cover. The first invalid header or segment then ends the file;
/// nothing is appended to a file after a failed write or a restart.
final class PackFileFormat {
    private static final int MAGIC = 0x434e5350; // "CNSP"
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = PackDirectory.PAGE_HEADER_BYTES;

    private PackFileFormat() {}

    /// Appends a page for each segment of `writes`, without syncing `file`. It blocks.
    static List<LoggedSegment> appendPages(DataFile file, List<PackWriter.Write> writes) throws IOException {
        List<LoggedSegment> written = new ArrayList<>();
        List<ByteBuffer> sources = new ArrayList<>();
        long offset = file.getSizeBytes() + HEADER_BYTES;
        for (PackWriter.Write write : writes) {
            for (Prepare.PendingSegment segment : write.segments) {
                var stored = StoredSegment.ofContents(file, offset, SegmentSource.of(segment.bytes()));
                written.add(new LoggedSegment(write.part, segment.segmentIndex(), segment.rowCount(), stored));
                ByteBuffer header = encodeHeader(written.getLast());
                sources.add(header);
                sources.add(segment.bytes().duplicate());
                sources.add(PackEncoder.encodePageEnd(offset, header, segment.bytes()));
                offset += PackDirectory.computePageLength(offset, stored.getSizeBytes());
            }
        }
        file.appendUncached(sources.toArray(ByteBuffer[]::new));
        return written;
    }

    /// Returns the segments of the intact pages from `startOffset` on. It blocks.
    static List<LoggedSegment> readPages(DataFile file, long startOffset) {
        List<LoggedSegment> segments = new ArrayList<>();
        long offset = startOffset;
        while (offset + HEADER_BYTES <= file.getSizeBytes()) {
            LoggedSegment segment = decodeHeader(file, offset);
            if (segment == null || !isIntact(segment.stored())) {
                break;
            }
            segments.add(segment);
            offset += PackDirectory.computePageLength(
                    offset + HEADER_BYTES, segment.stored().getSizeBytes());
        }
        return segments;
    }

    private static ByteBuffer encodeHeader(LoggedSegment segment) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(MAGIC)
                .putInt(FORMAT_VERSION)
                .putLong(segment.part().transactionId().value())
                .putLong(segment.part().tabletId().value())
                .putInt(segment.segmentIndex())
                .putInt(segment.rowCount())
                .putInt(Math.toIntExact(segment.stored().getSizeBytes()))
                .putLong(segment.stored().getFingerprint());
        return header.putInt(computeHeaderChecksum(header)).flip();
    }

    private static @Nullable LoggedSegment decodeHeader(DataFile file, long offset) {
        ByteBuffer header = file.readRange(offset, HEADER_BYTES);
        if (header.getInt() != MAGIC || header.getInt(HEADER_BYTES - Integer.BYTES) != computeHeaderChecksum(header)) {
            return null;
        }
        StoredFormats.checkVersion("path=" + file.getPath(), header.getInt(), FORMAT_VERSION);
        var part = new PartId(new TransactionId(header.getLong()), new TabletId(header.getLong()));
        int segmentIndex = header.getInt();
        int rowCount = header.getInt();
        int sizeBytes = header.getInt();
        var stored = StoredSegment.ofRecordedLocation(file, offset + HEADER_BYTES, sizeBytes, header.getLong());
        return new LoggedSegment(part, segmentIndex, rowCount, stored);
    }

    private static int computeHeaderChecksum(ByteBuffer header) {
        return StoredFormats.computeChecksum(header.slice(0, HEADER_BYTES - Integer.BYTES));
    }

    private static boolean isIntact(StoredSegment segment) {
        try {
            Segment.open(segment).verifyChecksums();
            return true;
        } catch (CinderException failure) {
            if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
                throw failure;
            }
            return false;
        }
    }
}
