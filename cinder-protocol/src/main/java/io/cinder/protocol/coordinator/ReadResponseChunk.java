package io.cinder.protocol.coordinator;

import io.cinder.core.codec.RecordCodec;
import io.cinder.core.codec.TypeId;
import io.cinder.protocol.metadata.ReadSnapshot;
import io.cinder.protocol.publish.ReadAssignmentPage;
import io.cinder.protocol.publish.ReadNodeAssignments;
import java.nio.ByteBuffer;
import java.util.List;

/// Reads a part of the encoded response to a [ChunkableRead]. The first request of a transfer runs the read.
///
/// Fails with `OVERLOADED` if the leader serves another transfer, or has lost this one. The caller then starts anew.
///
/// @param transferId a random number
@TypeId(136)
public record ReadResponseChunk(byte[] encodedRead, long transferId, int offsetBytes)
        implements LeaderRequest<ReadResponseChunk.Chunk> {
    private static final RecordCodec<Envelope> READ_CODEC = RecordCodec.of(
            Envelope.class, List.of(ReadSnapshot.class, ReadNodeAssignments.class, ReadAssignmentPage.class));

    /// @param responseHash of the whole response. A resent first request can run the read again, with another result.
    public record Chunk(ByteBuffer bytes, int responseBytes, long responseHash) {}

    private record Envelope(ChunkableRead<?> read) {}

    static byte[] encodeRead(ChunkableRead<?> read) {
        return READ_CODEC.encode(new Envelope(read));
    }

    public ChunkableRead<?> decodeRead() {
        return READ_CODEC.decode(encodedRead).read();
    }
}
