package io.cinder.load.backup;

import io.cinder.core.codec.RecordCodec;
import io.cinder.protocol.coordinator.CommittedPosition;
import java.util.List;

/// The data files that hold a tablet at `snapshot`.
///
/// @param parts with disjoint versions; each backup adds at most one
/// @param removalDigest a later snapshot with the same one has lost no further rows; 0 if that is unknown
record TabletIndex(CommittedPosition snapshot, List<Part> parts, long removalDigest) {
    static final RecordCodec<TabletIndex> CODEC = RecordCodec.of(TabletIndex.class);

    /// @param versionRanges as `VersionSet` stores them
    /// @param winnerDigest identifies the rows of a key table, and is 0 for other tables
    record Part(long[] versionRanges, long rowCount, List<FileEntry> files, long winnerDigest) {}

    /// @param version the ETag or the modification time after the write
    record FileEntry(String path, long sizeBytes, String version) {}

    List<FileEntry> listFiles() {
        return parts.stream().flatMap(part -> part.files().stream()).toList();
    }

    long getRowCount() {
        return parts.stream().mapToLong(Part::rowCount).sum();
    }

    long getSizeBytes() {
        return listFiles().stream().mapToLong(FileEntry::sizeBytes).sum();
    }
}
