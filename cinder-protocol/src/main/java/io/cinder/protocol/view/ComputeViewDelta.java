package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.metadata.ViewCommit;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;

/// Asks any node for the delta of one tablet, which it computes from the base rows of `commit`. The node keeps the
/// deltas of all tablets for some seconds, so the replicas that lack them share one scan.
@TypeId(2030)
public record ComputeViewDelta(int clusterEpoch, TabletId tabletId, ViewCommit commit)
        implements Request<SendViewDeltas> {
    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.DATA;
    }
}
