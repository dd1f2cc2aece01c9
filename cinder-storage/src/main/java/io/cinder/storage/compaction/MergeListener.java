package io.cinder.storage.compaction;

import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// Learns of this node's merges, and knows those of its peers, on the event loop.
public interface MergeListener {
    /// A paced merge calls this again while it progresses, which renews its claim.
    void onMergeStarted(Replica replica, VersionSet versions, long inputBytes);

    /// @param segmentBytes the contents of `merged` if it is one small segment
    void onMergeInstalled(Replica replica, Rowset merged, @Nullable ByteBuffer segmentBytes);

    /// Returns whether the result of a peer's merge is being copied to `replica`, or waits for that.
    boolean isFetchingMerge(Replica replica);
}
