package io.cinder.coordinator.tiering;

import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.metadata.RemoteRange;
import org.jspecify.annotations.Nullable;

/// A remote file that no tablet refers to. Each file is either this or one of a tablet's ranges.
///
/// @param writerId the node that may still write it; null for a file that was complete
/// @param stamp of the entry that gave it its state
record UnusedFile(
        RemoteRange file,
        TableId tableId,
        State state,
        @Nullable NodeId writerId,
        EntryStamp stamp) {
    enum State {
        /// It is being written, and may become a range.
        WRITING,
        /// Another range has its rows, but running queries may still read it.
        REPLACED,
        /// Nothing reads it.
        OBSOLETE,
        /// It is from an earlier cluster epoch, and stays in the store.
        INHERITED
    }

    UnusedFile withState(State newState, EntryStamp newStamp) {
        return new UnusedFile(file, tableId, newState, writerId, newStamp);
    }
}
