package io.cinder.protocol.fileload;

/// Identifies a *piece*: one of the segments that one attempt at a split produced for one bucket of one
/// partition.
///
/// @param pieceIndex counts from 0 for each attempt, partition and bucket
public record PieceId(long attemptId, long partitionKey, int bucketIndex, int pieceIndex) {
    public PieceId getNext() {
        return new PieceId(attemptId, partitionKey, bucketIndex, pieceIndex + 1);
    }
}
