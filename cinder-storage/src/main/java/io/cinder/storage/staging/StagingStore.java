package io.cinder.storage.staging;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.fileload.FetchPiece;
import io.cinder.protocol.fileload.PieceId;
import io.cinder.protocol.fileload.StagePieces;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transaction.GetTransaction;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.storage.file.DataFile;
import io.cinder.storage.file.FileKind;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.LocalStorage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/// Holds the pieces of running file loads, in one file per transaction. It belongs to the event loop.
///
/// The index is only in memory, and the files are pinned but never live. So no checkpoint syncs them, and they
/// are deleted after a restart like any unused file. The coordinator knows that a new incarnation holds no
/// pieces.
public final class StagingStore {
    private static final Duration CLOSURE_CHECK_INTERVAL = Duration.ofSeconds(2);

    private static final class StagedLoad {
        final CompletableFuture<DataFile> file;
        final Map<PieceId, StoredSegment> pieces = new HashMap<>();
        final Set<Long> attemptIds = new HashSet<>();
        long nextOffset;
        boolean released;

        StagedLoad(CompletableFuture<DataFile> file) {
            this.file = file;
        }
    }

    private final NodeContext context;
    private final LocalStorage storage;
    private final Map<TransactionId, StagedLoad> loads = new HashMap<>();

    public StagingStore(NodeContext context, LocalStorage storage) {
        this.context = context;
        this.storage = storage;
    }

    public CompletableFuture<StagePieces.Response> stagePieces(StagePieces request) {
        storage.diskMonitor().checkSpaceForFileLoads();
        StagedLoad load = loads.get(request.transactionId());
        StagedLoad openLoad = load != null ? load : openLoad(request.transactionId());
        return openLoad.file
                .thenCompose(file -> writePieces(openLoad, file, request.pieces()))
                .thenApply(_ -> new StagePieces.Response(context.incarnation()));
    }

    /// Verifies the bytes, so that the caller can turn to another holder.
    public CompletableFuture<FetchPiece.Response> fetchPiece(FetchPiece request) {
        StagedLoad load = loads.get(request.transactionId());
        // In a new file, an absent piece would be mistaken for a bucket without rows.
        if (load == null
                || !request.holder().equals(context.incarnation())
                || !load.attemptIds.contains(request.pieceId().attemptId())) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA, "%s no longer holds %s".formatted(request.holder(), request.pieceId()));
        }
        StoredSegment piece = load.pieces.get(request.pieceId());
        if (piece == null) {
            return CompletableFuture.completedFuture(new FetchPiece.Response(null, false));
        }
        boolean hasNext = load.pieces.containsKey(request.pieceId().getNext());
        return storage.readSegments(
                WorkClass.BULK_IO, List.of(piece), () -> new FetchPiece.Response(piece.readVerifiedBytes(), hasNext));
    }

    private StagedLoad openLoad(TransactionId transactionId) {
        var load = new StagedLoad(context.environment()
                .workers()
                .submit(WorkClass.BULK_IO, () -> storage.directory().createFile(FileKind.SEGMENTS)));
        loads.put(transactionId, load);
        Futures.addCallback(
                load.file,
                storage.getScheduler(),
                _ -> releaseWhenClosed(transactionId, load),
                _ -> loads.remove(transactionId));
        return load;
    }

    private CompletableFuture<?> writePieces(StagedLoad load, DataFile file, List<StagePieces.Piece> pieces) {
        if (load.released) {
            throw new CinderException(ErrorCode.TRANSACTION_ABORTED, "The file load has ended");
        }
        long startOffset = load.nextOffset;
        Map<PieceId, StoredSegment> locations = new LinkedHashMap<>();
        for (StagePieces.Piece piece : pieces) {
            locations.put(
                    piece.id(),
                    new StoredSegment(file, load.nextOffset, piece.bytes().remaining()));
            load.nextOffset += piece.bytes().remaining();
        }
        int sizeBytes = Math.toIntExact(load.nextOffset - startOffset);
        file.pin();
        return context.environment()
                .workers()
                .submit(WorkClass.BULK_IO, () -> {
                    ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
                    pieces.forEach(piece -> bytes.put(piece.bytes().duplicate()));
                    file.writeRange(startOffset, bytes.flip());
                    return locations;
                })
                .whenComplete((_, _) -> file.unpin())
                .thenAccept(written -> {
                    load.pieces.putAll(written);
                    written.keySet().forEach(id -> load.attemptIds.add(id.attemptId()));
                });
    }

    private void releaseWhenClosed(TransactionId transactionId, StagedLoad load) {
        storage.getScheduler()
                .schedule(
                        CLOSURE_CHECK_INTERVAL,
                        () -> Futures.addCallback(
                                context.coordinator().call(new GetTransaction(transactionId), CLOSURE_CHECK_INTERVAL),
                                storage.getScheduler(),
                                response -> {
                                    if (response.transaction() != null
                                            && response.transaction().status() instanceof TransactionRecord.Running) {
                                        releaseWhenClosed(transactionId, load);
                                    } else {
                                        loads.remove(transactionId);
                                        load.released = true;
                                        load.file.resultNow().unpin();
                                    }
                                },
                                _ -> releaseWhenClosed(transactionId, load)));
    }
}
