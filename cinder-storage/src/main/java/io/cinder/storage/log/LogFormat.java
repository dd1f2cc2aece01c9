package io.cinder.storage.log;

import static io.cinder.core.codec.StoredFormats.computeChecksum;

import io.cinder.core.codec.StoredFormats;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.replica.Prepare;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.segment.SegmentSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/// Segment log file, format version 1. Integers are big-endian.
///
///     File    := Header Record* unusedBytes
///     Header  := magic:int32 formatVersion:int32 salt:int64 checksum:int32 (CRC32C of the preceding bytes)
///     Record  := checksum:int32 (CRC32C of the rest) salt:int64 lengthBytes:int32 (of the whole record)
///                transactionId:int64 Segment*
///     Segment := tabletId:int64 segmentIndex:int32 rowCount:int32 sizeBytes:int32 byte{sizeBytes}
///
/// A recycled file gets a new random salt, which invalidates the records of its earlier use. The first invalid record
/// ends a file; nothing is appended to a file after a failed write or a restart.
final class LogFormat {
    static final int HEADER_BYTES = 20;

    private static final int MAGIC = 0x434e534c; // "CNSL"
    private static final int FORMAT_VERSION = 1;
    private static final int RECORD_HEADER_BYTES = 24;
    private static final int SEGMENT_HEADER_BYTES = 20;

    private LogFormat() {}

    static ByteBuffer encodeHeader(long salt) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(MAGIC)
                .putInt(FORMAT_VERSION)
                .putLong(salt);
        return header.putInt(computeChecksum(header.slice(0, header.position())))
                .flip();
    }

    static int computeRecordSize(List<Prepare.PendingSegment> segments) {
        int sizeBytes = RECORD_HEADER_BYTES;
        for (Prepare.PendingSegment segment : segments) {
            sizeBytes += SEGMENT_HEADER_BYTES + segment.bytes().remaining();
        }
        return sizeBytes;
    }

    /// Appends a record to `contents`, whose indexes are offsets in the file.
    static List<LoggedSegment> encodeRecord(
            LogFile logFile, TransactionId transactionId, List<Prepare.PendingSegment> segments, ByteBuffer contents) {
        int startOffset = contents.position();
        contents.putInt(0)
                .putLong(logFile.salt())
                .putInt(computeRecordSize(segments))
                .putLong(transactionId.value());
        List<LoggedSegment> logged = new ArrayList<>(segments.size());
        for (Prepare.PendingSegment segment : segments) {
            int sizeBytes = segment.bytes().remaining();
            contents.putLong(segment.tabletId().value());
            contents.putInt(segment.segmentIndex()).putInt(segment.rowCount()).putInt(sizeBytes);
            logged.add(new LoggedSegment(
                    new PartId(transactionId, segment.tabletId()),
                    segment.segmentIndex(),
                    segment.rowCount(),
                    StoredSegment.ofContents(logFile.file(), contents.position(), SegmentSource.of(segment.bytes()))));
            contents.put(segment.bytes().duplicate());
        }
        contents.putInt(startOffset, computeRecordChecksum(contents, startOffset, contents.position() - startOffset));
        return logged;
    }

    /// Returns the segments of the valid records from `startOffset`. It blocks.
    static List<LoggedSegment> readRecords(DataFile file, int startOffset) {
        ByteBuffer contents = file.readRange(0, Math.toIntExact(file.getSizeBytes()));
        OptionalLong salt = decodeSalt(file, contents);
        List<LoggedSegment> segments = new ArrayList<>();
        int recordOffset = startOffset;
        while (salt.isPresent() && recordOffset <= contents.limit() - RECORD_HEADER_BYTES) {
            int checksum = contents.position(recordOffset).getInt();
            long recordSalt = contents.getLong();
            int lengthBytes = contents.getInt();
            if (recordSalt != salt.getAsLong()
                    || lengthBytes < RECORD_HEADER_BYTES
                    || lengthBytes > contents.limit() - recordOffset
                    || checksum != computeRecordChecksum(contents, recordOffset, lengthBytes)) {
                break;
            }
            recordOffset += lengthBytes;
            var transactionId = new TransactionId(contents.getLong());
            while (contents.position() < recordOffset) {
                segments.add(decodeSegment(file, transactionId, contents));
            }
        }
        return segments;
    }

    private static LoggedSegment decodeSegment(DataFile file, TransactionId transactionId, ByteBuffer contents) {
        var part = new PartId(transactionId, new TabletId(contents.getLong()));
        int segmentIndex = contents.getInt();
        int rowCount = contents.getInt();
        int sizeBytes = contents.getInt();
        var stored = StoredSegment.ofContents(
                file, contents.position(), SegmentSource.of(contents.slice(contents.position(), sizeBytes)));
        contents.position(contents.position() + sizeBytes);
        return new LoggedSegment(part, segmentIndex, rowCount, stored);
    }

    private static OptionalLong decodeSalt(DataFile file, ByteBuffer contents) {
        if (contents.remaining() < HEADER_BYTES || contents.getInt() != MAGIC) {
            return OptionalLong.empty();
        }
        int formatVersion = contents.getInt();
        long salt = contents.getLong();
        if (contents.getInt() != computeChecksum(contents.slice(0, HEADER_BYTES - Integer.BYTES))) {
            return OptionalLong.empty();
        }
        StoredFormats.checkVersion("path=" + file.getPath(), formatVersion, FORMAT_VERSION);
        return OptionalLong.of(salt);
    }

    private static int computeRecordChecksum(ByteBuffer contents, int recordOffset, int lengthBytes) {
        return computeChecksum(contents.slice(recordOffset + Integer.BYTES, lengthBytes - Integer.BYTES));
    }
}
