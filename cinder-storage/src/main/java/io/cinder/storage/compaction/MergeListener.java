package io.cinder.storage.compaction;

import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// Learns of this node's merges, on the event loop.
public interface MergeListener {
    void onMergeStarted(Replica replica, VersionSet versions, long inputBytes);

    /// @param segmentBytes the contents of `merged` if it is one small segment
    void onMergeInstalled(Replica replica, Rowset merged, @Nullable ByteBuffer segmentBytes);
}
