package io.cinder.storage.repair;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.replica.ReadSegmentRange;
import io.cinder.protocol.replica.ReportCorruptCopy;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.segment.StreamVerifier;
import io.cinder.storage.store.StorageDisk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/// Copies segments of one tablet from a peer to local files. It belongs to the event loop, and copies one at a time.
public final class SegmentCopier {
    /// After this time, the caller chooses another source.
    private static final Duration RANGE_TIMEOUT = Duration.ofSeconds(3);

    /// While one range is written, the source reads one and the network carries two.
    private static final int MAX_READ_AHEAD_COUNT = 3;

    private final StorageDisk disk;
    private final PeerClient peers;
    private final SegmentFileWriter writer;
    private final WorkClass workClass;
    private final CopyControl control;

    public SegmentCopier(
            StorageDisk disk, PeerClient peers, SegmentFileWriter writer, WorkClass workClass, CopyControl control) {
        this.disk = disk;
        this.peers = peers;
        this.writer = writer;
        this.workClass = workClass;
        this.control = control;
    }

    /// Copies and verifies the segment whose first range `request` names.
    public CompletableFuture<StoredSegment> copySegment(ReadSegmentRange request) {
        return copySegment(request, () -> {});
    }

    /// @param writeCheck runs before each write, and throws to end the copy
    CompletableFuture<StoredSegment> copySegment(ReadSegmentRange request, Runnable writeCheck) {
        var copy = new Copy(request, writeCheck);
        return copy.copyRemainingRanges().whenComplete((_, failure) -> {
            copy.readAhead.forEach(_ -> peers.releaseReadAhead());
            if (failure != null && CinderException.from(failure).getCode() == ErrorCode.CORRUPT_DATA) {
                peers.sendMessage(
                        request.source().nodeId(), new ReportCorruptCopy(request.tabletId(), request.location()));
            }
        });
    }

    private final class Copy {
        private final ReadSegmentRange request;
        private final Runnable writeCheck;
        private final StreamVerifier verifier = new StreamVerifier();
        /// The responses for the ranges from `receivedBytes` on.
        private final Queue<CompletableFuture<ReadSegmentRange.Response>> readAhead = new ArrayDeque<>();
        private long receivedBytes;

        Copy(ReadSegmentRange request, Runnable writeCheck) {
            this.writeCheck = writeCheck;
            this.request = request;
        }

        CompletableFuture<StoredSegment> copyRemainingRanges() {
            CompletableFuture<ReadSegmentRange.Response> response = readAhead.poll();
            if (response == null) {
                response = requestRange(receivedBytes);
            } else {
                peers.releaseReadAhead();
            }
            control.watchResponse(response);
            return response.thenCompose(this::storeRange);
        }

        private CompletableFuture<StoredSegment> storeRange(ReadSegmentRange.Response range) {
            writeCheck.run();
            ByteBuffer bytes = range.bytes().duplicate();
            receivedBytes += bytes.remaining();
            CompletableFuture<Void> delay = control.chargeBytes(bytes.remaining(), range.delay());
            if (receivedBytes == request.location().sizeBytes()) {
                return disk.submitTask(workClass, () -> {
                    verifier.addBytes(bytes);
                    StoredSegment stored = writer.finishSegment(bytes);
                    verifier.verifySegment(stored);
                    return stored;
                });
            }
            if (delay.state() == Future.State.SUCCESS) {
                fillReadAhead(bytes.remaining());
            }
            return disk.submitTask(workClass, () -> {
                        verifier.addBytes(bytes);
                        writer.write(bytes);
                        return writer;
                    })
                    .thenCompose(_ -> delay)
                    .thenCompose(_ -> copyRemainingRanges());
        }

        private void fillReadAhead(long rangeBytes) {
            long offset = receivedBytes + readAhead.size() * rangeBytes;
            while (offset < request.location().sizeBytes()
                    && readAhead.size() < MAX_READ_AHEAD_COUNT
                    && peers.tryAcquireReadAhead()) {
                readAhead.add(requestRange(offset));
                offset += rangeBytes;
            }
        }

        private CompletableFuture<ReadSegmentRange.Response> requestRange(long offset) {
            return peers.callPeer(
                    request.source().nodeId(), request.selectRange(offset, control.getPriority()), RANGE_TIMEOUT);
        }
    }
}
