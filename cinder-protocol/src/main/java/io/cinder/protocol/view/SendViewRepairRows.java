package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.transport.TrafficClass;
import java.nio.ByteBuffer;

/// All rows that a small repair adds to a tablet, from which a replica updates its cached rankings. It precedes the
/// commit, has no response and may be lost.
///
/// @param rows in the format of `io.cinder.storage.view.DeltaLayout`
@TypeId(1773)
public record SendViewRepairRows(TabletId tabletId, TransactionId transactionId, ByteBuffer rows) implements Message {
    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.DATA;
    }
}
