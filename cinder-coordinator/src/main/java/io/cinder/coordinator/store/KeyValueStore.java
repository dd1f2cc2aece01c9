package io.cinder.coordinator.store;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// An ordered map of byte strings. Reads and writes are on the event loop.
///
/// A crash may lose the newest batches, but only whole and in order; replaying the log restores them.
public interface KeyValueStore {
    byte @Nullable [] getValue(Keyspace keyspace, byte[] key);

    /// Visits the entries from `fromKey` up to but excluding `toKey`, in unsigned order.
    void scanRange(Keyspace keyspace, byte[] fromKey, byte[] toKey, EntryVisitor visitor);

    /// Returns a task for a worker that is like [#scanRange], but may miss later writes.
    default Runnable createScanTask(Keyspace keyspace, byte[] fromKey, byte[] toKey, EntryVisitor visitor) {
        return () -> scanRange(keyspace, fromKey, toKey, visitor);
    }

    /// Announces a [#getValue], which another thread may then do in advance. No result depends on it.
    default void prefetchValue(Keyspace keyspace, byte[] key) {}

    /// Starts the announced reads, which otherwise wait for further ones.
    default void startPrefetches() {}

    /// Applies `mutations` atomically and in order.
    void writeBatch(List<Mutation> mutations);

    static boolean isStoreFailure(CinderException failure) {
        ErrorCode code = failure.getCode();
        return code == ErrorCode.CORRUPT_DATA || code == ErrorCode.DISK_FAILURE || code == ErrorCode.DISK_FULL;
    }

    /// A separate map, tuned for one access pattern.
    enum Keyspace {
        /// Small, overwritten often, and read only at start.
        STATE,
        /// Random keys without bound; most lookups find nothing.
        LABELS,
        /// Written roughly in key order, scanned, and deleted after a time.
        HISTORY
    }

    /// @param value null deletes the key
    record Mutation(Keyspace keyspace, byte[] key, byte @Nullable [] value) {}

    @FunctionalInterface
    interface EntryVisitor {
        /// Returns false to end the scan.
        boolean visitEntry(byte[] key, byte[] value);
    }
}
