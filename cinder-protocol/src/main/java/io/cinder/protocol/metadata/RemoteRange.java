package io.cinder.protocol.metadata;

import java.util.List;

/// Consecutive versions of one tablet whose rows are in an object store, in one immutable *remote file*.
///
/// Like a rewrite into a [BucketSet], a move changes only where the rows of a version are stored. At every log index:
///
/// 1. A tablet's ranges cover, without gap or overlap, the versions that follow its rewritten ones. Its replicas hold
///    all later versions. A partition with a range is not rewritten any more.
/// 2. The file of each range exists, and was read back before the log entry that added the range. It has exactly the
///    rows of those versions, with their versions and transactions, except the rows that the table had lost by
///    `purgeIndex`.
/// 3. The log names each file before its first byte is written, and one node writes it once.
/// 4. Replicas delete moved rows, and nodes delete a file, only after a log entry that every coordinator knows to be
///    committed has made them unnecessary. A file from an earlier cluster epoch is never deleted, because the entries
///    that a recovery lost may have needed it.
///
/// @param fileId random, so that no two histories of a cluster write the same file
/// @param epoch the cluster epoch in which the file was written
/// @param indexBytes the size of the index, with which the file ends
public record RemoteRange(
        long tabletId,
        long fileId,
        long resourceId,
        int epoch,
        long firstVersion,
        long lastVersion,
        long purgeIndex,
        long sizeBytes,
        int indexBytes) {
    /// Returns the last version of a tablet's `ranges`, or 0.
    public static long getLastVersion(List<RemoteRange> ranges) {
        return ranges.isEmpty() ? 0 : ranges.getLast().lastVersion();
    }

    public static long sumSizeBytes(List<RemoteRange> ranges) {
        return ranges.stream().mapToLong(RemoteRange::sizeBytes).sum();
    }

    /// Returns the directory of the file's objects, relative to the location of its resource.
    public String getDirectory() {
        return "%d/%016x/".formatted(tabletId, fileId);
    }

    public RemoteRange withSizes(long newSizeBytes, int newIndexBytes) {
        return new RemoteRange(
                tabletId,
                fileId,
                resourceId,
                epoch,
                firstVersion,
                lastVersion,
                purgeIndex,
                newSizeBytes,
                newIndexBytes);
    }

    public RemoteRange withVersions(long newFirstVersion, long newLastVersion) {
        return new RemoteRange(
                tabletId,
                fileId,
                resourceId,
                epoch,
                newFirstVersion,
                newLastVersion,
                purgeIndex,
                sizeBytes,
                indexBytes);
    }

    public RemoteRange withPurgeIndex(long newPurgeIndex) {
        return new RemoteRange(
                tabletId, fileId, resourceId, epoch, firstVersion, lastVersion, newPurgeIndex, sizeBytes, indexBytes);
    }
}
