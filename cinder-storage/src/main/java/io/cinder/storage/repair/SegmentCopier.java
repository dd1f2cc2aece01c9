package io.cinder.storage.repair;

import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.replica.ReadSegmentRange;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.store.StorageDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/// Copies segments of one tablet from a peer to local files. It belongs to the event loop, and copies one at a time.
public final class SegmentCopier {
    /// After this time, the caller chooses another source.
    private static final Duration RANGE_TIMEOUT = Duration.ofSeconds(3);

    private final StorageDisk disk;
    private final PeerClient peers;
    private final SegmentFileWriter writer;
    private final WorkClass workClass;
    private Consumer<Future<?>> requestListener = _ -> {};
    private boolean cancelled;

    public SegmentCopier(StorageDisk disk, PeerClient peers, SegmentFileWriter writer, WorkClass workClass) {
        this.disk = disk;
        this.peers = peers;
        this.writer = writer;
        this.workClass = workClass;
    }

    /// Passes the pending response for each range to `listener`.
    void setRequestListener(Consumer<Future<?>> listener) {
        requestListener = listener;
    }

    /// Makes a copy fail instead of requesting another range.
    void cancel() {
        cancelled = true;
    }

    /// Copies the range of `request` and all later ones, and verifies the checksums of the copy.
    public CompletableFuture<StoredSegment> copySegment(ReadSegmentRange request) {
        if (cancelled) {
            return CompletableFuture.failedFuture(new CancellationException("Another peer was faster"));
        }
        var response = peers.callPeer(request.source().nodeId(), request, RANGE_TIMEOUT);
        requestListener.accept(response);
        return response.thenCompose(range -> {
            ReadSegmentRange next = request.skipBytes(range.bytes().remaining());
            if (next.segmentOffset() == request.location().sizeBytes()) {
                return storeLastRange(range.bytes());
            }
            return disk.submitTask(workClass, () -> {
                        writer.write(range.bytes().duplicate());
                        return next;
                    })
                    .thenCompose(this::copySegment);
        });
    }

    private CompletableFuture<StoredSegment> storeLastRange(ByteBuffer bytes) {
        return disk.submitTask(workClass, () -> {
            StoredSegment stored = writer.finishSegment(bytes.duplicate());
            Segment.open(stored).verifyChecksums();
            return stored;
        });
    }
}
