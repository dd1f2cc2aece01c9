package io.cinder.storage.compaction;

import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;

/// Learns of this node's merges, on the event loop.
public interface MergeListener {
    void onMergeStarted(Replica replica, VersionSet versions, long inputBytes);

    void onMergeInstalled(Replica replica, Rowset merged);
}
