package io.cinder.storage.replica;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Workers;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.SegmentSelection;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/// One replica at one version. Its segments stay readable until [#close]. Any thread may call it.
public interface TabletSnapshot extends AutoCloseable {
    /// Returns exactly the rows of the snapshot's versions. It may block, so it belongs in a worker.
    List<SegmentSelection> openSegments();

    /// Like [#openSegments()], and passes the memory of each footer that it adds to the heap to `addBytes`.
    ///
    /// @param ranges it may leave out the segments that have no value in one of these
    default List<SegmentSelection> openSegments(List<KeyRange> ranges, LongConsumer addBytes) {
        return openSegments();
    }

    /// Like [#openSegments(List, LongConsumer)], and the only way to read a key table. Its selections have masks, which
    /// hide the rows that do not win their keys, and lack the reverted versions. For other tables, the caller
    /// applies the removals of `scope`.
    ///
    /// @throws ErasedSnapshotException if the snapshot has left the history of a key table
    default List<SegmentSelection> openVisibleSegments(
            SnapshotScope scope, List<KeyRange> ranges, LongConsumer addBytes) {
        return openSegments(ranges, addBytes);
    }

    /// Opens the indexes of the snapshot's remote files. It blocks, or throws like any read of such a file.
    default void openRemoteIndexes() {}

    /// Returns the workers of the disk with its oldest rowset. In these, a read that hangs delays no other disk.
    Optional<Workers> findWorkers();

    /// Returns whether `failure` of a read means that the stored bytes may be corrupt or unreadable.
    static boolean isDamage(CinderException failure) {
        return failure.getCode() == ErrorCode.CORRUPT_DATA || failure.getCode() == ErrorCode.DISK_FAILURE;
    }

    /// Reports an element of [#openSegments] whose failure satisfies [#isDamage], so that it gets repaired.
    void reportCorruption(SegmentSelection selection);

    @Override
    void close();
}
