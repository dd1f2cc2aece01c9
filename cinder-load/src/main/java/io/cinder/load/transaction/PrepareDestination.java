package io.cinder.load.transaction;

import static java.util.Objects.requireNonNull;

import io.cinder.core.id.NodeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.replica.Prepare;
import io.cinder.protocol.transaction.CommitTransaction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// One node's share of a [PrepareRound], and what that node has acknowledged. It belongs to the event loop.
final class PrepareDestination {
    /// The approximate heap size of the objects that describe a call, a segment or a confirmation.
    private static final int ITEM_OVERHEAD_BYTES = 256;

    final NodeId nodeId;

    /// The round's writes that this node receives, and those of them for which it counts toward a majority.
    final BitSet writeIndexes = new BitSet();
    final BitSet votingIndexes = new BitSet();

    final BitSet acknowledgedIndexes = new BitSet();
    int runningCallCount;
    boolean wasCalled;
    long lastCallNanos;

    /// Whether the last completed call failed with `DISK_FULL`.
    boolean isDiskFull;

    private List<Prepare.PendingSegment> segments = new ArrayList<>();
    private List<Prepare.Confirmation> confirmations = new ArrayList<>();
    private long sizeBytes = ITEM_OVERHEAD_BYTES;
    private @Nullable NodeIncarnation incarnation;

    PrepareDestination(NodeId nodeId) {
        this.nodeId = nodeId;
    }

    void addWrite(int writeIndex, TabletWrite write, boolean isVoting) {
        writeIndexes.set(writeIndex);
        votingIndexes.set(writeIndex, isVoting);
        for (Prepare.PendingSegment segment : write.segments()) {
            segments.add(segment);
            sizeBytes += ITEM_OVERHEAD_BYTES + segment.bytes().remaining();
        }
        if (write.confirmation() != null) {
            confirmations.add(write.confirmation());
            sizeBytes += ITEM_OVERHEAD_BYTES;
        }
    }

    Prepare createRequest(TransactionId transactionId) {
        return new Prepare(transactionId, segments, confirmations);
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /// Keeps only the acknowledgements of the newest incarnation, because a restart may have lost the disk.
    void addAcknowledgements(NodeIncarnation responder, BitSet indexes) {
        if (incarnation == null || responder.number() > incarnation.number()) {
            incarnation = responder;
            acknowledgedIndexes.clear();
        }
        if (responder.equals(incarnation)) {
            acknowledgedIndexes.or(indexes);
        }
    }

    CommitTransaction.Acknowledgement getAcknowledgement() {
        return new CommitTransaction.Acknowledgement(requireNonNull(incarnation), acknowledgedIndexes);
    }

    /// Returns whether the node holds all parts, and withholds some confirmations until compaction makes room.
    boolean isOnlyDeferred(Prepare.Response response) {
        int deferredCount = response.deferredTabletIds().size();
        return deferredCount > 0 && deferredCount + response.confirmedTablets().size() == confirmations.size();
    }

    /// Makes later requests carry only the confirmations.
    void omitSegments() {
        segments = List.of();
    }

    /// Keeps an unanswered call to one node from retaining the segments of all nodes.
    void releaseSegments() {
        segments = List.of();
        confirmations = List.of();
    }
}
