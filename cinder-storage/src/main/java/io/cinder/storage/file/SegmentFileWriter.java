package io.cinder.storage.file;

import io.cinder.core.runtime.DiskFile;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentOutput;
import io.cinder.storage.segment.SegmentSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Writes a sequence of segments: small ones to the shared file, and each large one to a file of its own.
///
/// One thread at a time may use it. Writes block, and [#close] does not. The segments stay leased until then, so
/// the caller first installs them; any that it has not installed are reclaimed. The next checkpoint makes them durable.
/// Segments that replace others need [#syncSegments] first, because a failed sync can lose their bytes.
public final class SegmentFileWriter implements SegmentOutput, AutoCloseable {
    private static final int COPY_BUFFER_BYTES = 256 << 10;

    private final DataDirectory directory;
    private final SharedFileAppender sharedFileAppender;
    private final int maxSharedSegmentBytes;
    private final FileLease lease = new FileLease();
    private final Set<DataFile> unsyncedFiles = new LinkedHashSet<>();
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private @Nullable DataFile dedicatedFile;

    SegmentFileWriter(DataDirectory directory, SharedFileAppender sharedFileAppender, int maxSharedSegmentBytes) {
        this.directory = directory;
        this.sharedFileAppender = sharedFileAppender;
        this.maxSharedSegmentBytes = maxSharedSegmentBytes;
    }

    /// Appends `bytes` to the current segment.
    @Override
    public void write(ByteBuffer bytes) throws IOException {
        if (dedicatedFile != null
                && bytes.remaining() >= COPY_BUFFER_BYTES
                && (buffer.position() + bytes.remaining()) % DiskFile.BLOCK_BYTES == 0) {
            // The ranges of a copy need no alignment by the buffer.
            dedicatedFile.appendUncached(buffer.flip(), bytes);
            buffer.clear();
            return;
        }
        long requiredBytes = Math.min((long) buffer.position() + bytes.remaining(), maxSharedSegmentBytes);
        if (requiredBytes > buffer.capacity()) {
            // The margin holds the footer, which would otherwise copy the segment again.
            int capacity = (int) Math.min(
                    Math.max(2L * buffer.capacity(), requiredBytes + requiredBytes / 16), maxSharedSegmentBytes);
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
        // Only full buffers go to a dedicated file before the segment ends, which aligns them for direct I/O.
        while (bytes.remaining() > buffer.remaining()) {
            int length = buffer.remaining();
            buffer.put(bytes.slice(bytes.position(), length));
            bytes.position(bytes.position() + length);
            if (dedicatedFile == null) {
                dedicatedFile = directory.createFile(FileKind.SEGMENTS, lease);
            }
            dedicatedFile.appendUncached(buffer.flip());
            buffer.clear();
        }
        buffer.put(bytes);
    }

    /// Ends the current segment. The next write starts another.
    public StoredSegment finishSegment() throws IOException {
        if (dedicatedFile != null) {
            DataFile file = dedicatedFile;
            dedicatedFile = null;
            file.appendUncached(buffer.flip());
            buffer.clear();
            unsyncedFiles.add(file);
            return StoredSegment.ofContents(file, 0, new StoredSegment(file, 0, file.getSizeBytes()));
        }
        StoredSegment segment = appendToSharedFile(buffer.flip());
        buffer.clear();
        return segment;
    }

    /// Appends `bytes` to the current segment and ends it. A whole small segment is not copied first.
    public StoredSegment finishSegment(ByteBuffer bytes) throws IOException {
        if (dedicatedFile == null && buffer.position() == 0 && bytes.remaining() <= maxSharedSegmentBytes) {
            return appendToSharedFile(bytes);
        }
        write(bytes);
        return finishSegment();
    }

    /// Abandons the current segment. The next write starts another.
    public void discardSegment() {
        buffer.clear();
        dedicatedFile = null;
    }

    /// Writes the bytes of `source` as one segment.
    public StoredSegment copySegment(StoredSegment source) throws IOException {
        // A segment without a valid footer has no fingerprint, so this fails before it writes.
        Segment.open(source);
        long offset = 0;
        for (; source.getSizeBytes() - offset > COPY_BUFFER_BYTES; offset += COPY_BUFFER_BYTES) {
            write(source.readRange(offset, COPY_BUFFER_BYTES));
        }
        StoredSegment copy = finishSegment(source.readRange(offset, (int) (source.getSizeBytes() - offset)));
        // Otherwise a corrupt chunk is copied as it is, because the other chunks may have no further copy.
        if (source.getFile().hasSyncFailed()) {
            Segment.open(copy).verifyChecksums();
        }
        return copy;
    }

    /// Makes the bytes of the finished segments durable.
    public void syncSegments() throws IOException {
        for (DataFile file : unsyncedFiles) {
            file.sync();
        }
        unsyncedFiles.clear();
    }

    @Override
    public void close() {
        lease.close();
    }

    private StoredSegment appendToSharedFile(ByteBuffer bytes) throws IOException {
        StoredSegment range = sharedFileAppender.allocateSegment(bytes.remaining(), lease);
        SegmentSource contents = SegmentSource.of(bytes);
        range.getFile().writeRange(range.getFileOffset(), bytes);
        unsyncedFiles.add(range.getFile());
        return StoredSegment.ofContents(range.getFile(), range.getFileOffset(), contents);
    }
}
