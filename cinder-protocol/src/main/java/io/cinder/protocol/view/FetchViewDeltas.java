package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import java.util.List;

/// Asks a peer for those of the deltas that it still has.
@TypeId(1551)
public record FetchViewDeltas(TabletId tabletId, List<TransactionId> transactionIds)
        implements Request<SendViewDeltas> {
    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.DATA;
    }
}
