package io.cinder.storage.checkpoint;

import com.google.common.collect.EvictingQueue;
import io.cinder.core.id.TableId;
import io.cinder.protocol.membership.NodeIncarnation;
import java.util.List;
import java.util.Queue;

/// The passes of purges that this node has finished since it last erased rows of their tables. It belongs to the event
/// loop.
///
/// Checkpoints store them, so that a purge can tell a plain restart from one with an old disk.
public final class FinishedPasses {
    /// A purge whose pass has been evicted only repeats its passes if this node restarts.
    private static final int MAX_COUNT = 64;

    private final NodeIncarnation incarnation;
    private final Queue<Checkpoint.PassEntry> entries = EvictingQueue.create(MAX_COUNT);

    FinishedPasses(NodeIncarnation incarnation) {
        this.incarnation = incarnation;
    }

    public NodeIncarnation getIncarnation() {
        return incarnation;
    }

    public void addPass(TableId tableId, long passId) {
        entries.add(new Checkpoint.PassEntry(tableId, passId));
    }

    public boolean containsPass(TableId tableId, long passId) {
        return entries.contains(new Checkpoint.PassEntry(tableId, passId));
    }

    /// Precedes each erasure, so that no checkpoint has both that erasure and an earlier pass.
    public void removePasses(TableId tableId) {
        entries.removeIf(entry -> entry.tableId().equals(tableId));
    }

    List<Checkpoint.PassEntry> listEntries() {
        return List.copyOf(entries);
    }

    /// Restores the passes that all disks have. The previous incarnation must have written each of `checkpoints`:
    /// otherwise it may have run on an old disk, and sent removed rows to its peers.
    void restorePasses(List<Checkpoint> checkpoints) {
        if (checkpoints.stream().allMatch(checkpoint -> checkpoint.incarnationNumber() == incarnation.number() - 1)) {
            entries.addAll(checkpoints.getFirst().finishedPasses());
            checkpoints.forEach(checkpoint -> entries.retainAll(checkpoint.finishedPasses()));
        }
    }
}
