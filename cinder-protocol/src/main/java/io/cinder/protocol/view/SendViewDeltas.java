package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.transport.TrafficClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/// Deltas of one load for the replicas on one node. It precedes the commit, has no response and may be lost.
@TypeId(1550)
public record SendViewDeltas(int clusterEpoch, List<Delta> deltas) implements Message {
    /// A commit that starts later leaves gaps, because replicas may have discarded its deltas.
    public static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(15);
    /// A part of what a transaction adds to a tablet. A first part that is also the last one replaces any others.
    ///
    /// @param rows in the format of `io.cinder.storage.view.DeltaLayout`
    public record Delta(
            TabletId tabletId, TransactionId transactionId, int partIndex, boolean isLast, ByteBuffer rows) {}

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.DATA;
    }
}
