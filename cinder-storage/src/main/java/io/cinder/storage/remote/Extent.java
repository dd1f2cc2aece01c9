package io.cinder.storage.remote;

import io.cinder.protocol.metadata.RemoteRange;
import java.util.Comparator;

/// The bytes of a remote file that one read asks for, such as a column chunk.
record Extent(RemoteRange file, long offset, int length) {
    /// Identifies the bytes, whatever the purge index of the file's range.
    record Key(long tabletId, long fileId, long offset, int length) {}

    static final Comparator<Extent> FILE_ORDER = Comparator.<Extent>comparingLong(extent -> extent.file.tabletId())
            .thenComparingLong(extent -> extent.file.fileId())
            .thenComparingLong(Extent::offset);

    Key getKey() {
        return new Key(file.tabletId(), file.fileId(), offset, length);
    }

    long getEndOffset() {
        return offset + length;
    }
}
