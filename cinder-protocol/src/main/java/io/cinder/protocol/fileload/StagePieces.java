package io.cinder.protocol.fileload;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import java.nio.ByteBuffer;
import java.util.List;

/// Stores pieces until their transaction closes or the node restarts. They can be recomputed, so they are not
/// fsynced.
@TypeId(520)
public record StagePieces(TransactionId transactionId, List<Piece> pieces) implements Request<StagePieces.Response> {
    public record Piece(PieceId id, ByteBuffer bytes) {}

    public record Response(NodeIncarnation holder) {}

    @Override
    public TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }
}
