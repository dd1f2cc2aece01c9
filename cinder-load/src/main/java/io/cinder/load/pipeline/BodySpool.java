package io.cinder.load.pipeline;

import static java.util.Objects.requireNonNull;

import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.format.InputOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Receives an uncompressed body at the speed of the network, and later replays it. It belongs to the event loop.
public final class BodySpool {
    private static final int STEP_BYTES = 1 << 20;
    private static final ThreadLocal<byte[]> BUFFERS = ThreadLocal.withInitial(() -> new byte[256 << 10]);

    private final PipelineContext context;
    private final FingerprintHasher hasher;
    private final CompletableFuture<InputSummary> received = new CompletableFuture<>();
    private @Nullable SpoolFile file;
    private @Nullable InputQueue replay;
    private long sizeBytes;
    private long replayedBytes;

    BodySpool(PipelineContext context, InputOptions options) {
        this.context = context;
        this.hasher = new FingerprintHasher(options.getCanonicalForm());
    }

    /// @param isStored false to compute only the fingerprint
    public CompletableFuture<InputSummary> receiveBody(InputQueue input, boolean isStored) {
        receivePart(input, isStored);
        return received.whenComplete((_, _) -> input.close());
    }

    public InputQueue replayBody() {
        replay = new InputQueue(context.scheduler(), OptionalLong.of(sizeBytes), this::replayPart);
        return replay;
    }

    public boolean hasReplayStarted() {
        return replayedBytes > 0;
    }

    public void close() {
        var _ = context.workers().submit(WorkClass.BULK_IO, () -> {
            if (file != null) {
                file.close();
            }
            return this;
        });
    }

    private void receivePart(InputQueue input, boolean isStored) {
        input.requestBytes(
                STEP_BYTES,
                () -> Futures.addCallback(
                        context.workers()
                                .submit(WorkClass.BULK_IO, () -> storePart(input.takePart(STEP_BYTES), isStored)),
                        context.scheduler(),
                        isLast -> {
                            if (isLast) {
                                received.complete(new InputSummary(hasher.getFingerprint(), sizeBytes));
                            } else {
                                receivePart(input, isStored);
                            }
                        },
                        received::completeExceptionally));
    }

    private boolean storePart(InputPart part, boolean isStored) throws IOException {
        try {
            byte[] buffer = BUFFERS.get();
            for (ByteBuffer bytes : part.getBuffers()) {
                sizeBytes += bytes.remaining();
                if (isStored) {
                    if (file == null) {
                        file = context.createSpoolFile();
                    }
                    file.appendBytes(bytes.duplicate());
                }
                while (bytes.hasRemaining()) {
                    int length = Math.min(buffer.length, bytes.remaining());
                    bytes.get(buffer, 0, length);
                    hasher.addPayload(buffer, 0, length);
                }
            }
            return part.isLast();
        } finally {
            part.release();
        }
    }

    private void replayPart() {
        InputQueue output = requireNonNull(replay);
        long position = replayedBytes;
        int length = (int) Math.min(STEP_BYTES, sizeBytes - position);
        replayedBytes += length;
        Futures.addCallback(
                context.workers().submit(WorkClass.LOAD, () -> {
                    ByteBuffer bytes = ByteBuffer.allocate(length);
                    requireNonNull(file).readFully(position, bytes);
                    return bytes.clear();
                }),
                context.scheduler(),
                bytes -> {
                    boolean acceptsMore = output.addBytes(bytes, () -> {});
                    if (replayedBytes == sizeBytes) {
                        output.endInput();
                    } else if (acceptsMore) {
                        replayPart();
                    }
                },
                output::failInput);
    }
}
