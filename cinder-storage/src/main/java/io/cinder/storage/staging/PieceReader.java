package io.cinder.storage.staging;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.fileload.FetchPiece;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTask.StagedSplit;
import io.cinder.protocol.fileload.PieceId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.storage.repair.PeerClient;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Fetches the pieces of one bucket in the order of their splits, a few ahead. It belongs to the event loop.
final class PieceReader {
    /// Hides the round trip of small pieces, and holds at most about 16 MB.
    private static final int PREFETCH_COUNT = 8;

    /// A read may queue behind a holder's own merges. A paused holder costs this once, and is then asked last.
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);

    /// No holder has an intact copy, so the split must run again.
    static final class PiecesLostException extends CinderException {
        final long attemptId;

        PiecesLostException(PieceId pieceId) {
            super(ErrorCode.CORRUPT_DATA, "No node holds " + pieceId);
            this.attemptId = pieceId.attemptId();
        }
    }

    private record Fetch(StagedSplit split, PieceId pieceId, CompletableFuture<FetchPiece.Response> response) {}

    private final NodeIncarnation localNode;
    private final PeerClient peers;
    private final Set<NodeIncarnation> failingHolders;
    private final FileTask.MergeTablets task;
    private final int bucketIndex;
    private final Iterator<StagedSplit> splits;
    private final Deque<Fetch> fetches = new ArrayDeque<>();

    /// @param failingHolders shared by the node's readers
    PieceReader(
            NodeIncarnation localNode,
            PeerClient peers,
            Set<NodeIncarnation> failingHolders,
            FileTask.MergeTablets task,
            int bucketIndex) {
        this.localNode = localNode;
        this.peers = peers;
        this.failingHolders = failingHolders;
        this.task = task;
        this.bucketIndex = bucketIndex;
        this.splits = task.splits().iterator();
    }

    boolean hasRemaining() {
        return splits.hasNext() || !fetches.isEmpty();
    }

    /// Returns the next piece, or nothing for a split without rows in the bucket. Calls must not overlap.
    CompletableFuture<Optional<ByteBuffer>> readPiece() {
        while (fetches.size() < PREFETCH_COUNT && splits.hasNext()) {
            StagedSplit split = splits.next();
            fetches.add(startFetch(split, new PieceId(split.attemptId(), task.partitionKey(), bucketIndex, 0)));
        }
        Fetch fetch = fetches.remove();
        return fetch.response().thenApply(response -> {
            if (response.hasNext()) {
                fetches.addFirst(startFetch(fetch.split(), fetch.pieceId().getNext()));
            }
            return Optional.ofNullable(response.bytes());
        });
    }

    private Fetch startFetch(StagedSplit split, PieceId pieceId) {
        List<NodeIncarnation> holders = split.holders().stream()
                .sorted(Comparator.<NodeIncarnation, Boolean>comparing(failingHolders::contains)
                        .thenComparing(holder -> !holder.equals(localNode)))
                .toList();
        return new Fetch(split, pieceId, fetchFromAny(holders, pieceId, null));
    }

    /// @param outage the failure of an earlier holder that may still have the piece
    private CompletableFuture<FetchPiece.Response> fetchFromAny(
            List<NodeIncarnation> holders, PieceId pieceId, @Nullable CinderException outage) {
        if (holders.isEmpty()) {
            return CompletableFuture.failedFuture(outage != null ? outage : new PiecesLostException(pieceId));
        }
        NodeIncarnation holder = holders.getFirst();
        return peers.callPeer(holder.nodeId(), new FetchPiece(holder, task.transactionId(), pieceId), FETCH_TIMEOUT)
                .thenApply(response -> {
                    // Otherwise a paused holder would be asked first again once the other had failed too.
                    failingHolders.remove(holder);
                    return response;
                })
                .exceptionallyCompose(thrown -> {
                    CinderException failure = CinderException.from(thrown);
                    failingHolders.add(holder);
                    boolean isOutage =
                            failure.getCode() == ErrorCode.TIMEOUT || failure.getCode() == ErrorCode.UNREACHABLE;
                    return fetchFromAny(holders.subList(1, holders.size()), pieceId, isOutage ? failure : outage);
                });
    }
}
