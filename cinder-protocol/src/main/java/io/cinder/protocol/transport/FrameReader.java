package io.cinder.protocol.transport;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/// Reassembles frames, each a big-endian `int32` length and that many bytes. Runs on the event loop.
///
/// Each byte is copied once, into the array that the listener gets. Netty's frame decoder would first accumulate the
/// frame in a growing native buffer.
final class FrameReader {
    private final ReceiveBudget budget;
    private int lengthBytes;
    private int filledBytes;
    private byte @Nullable [] frame;

    FrameReader(ReceiveBudget budget) {
        this.budget = budget;
    }

    /// Consumes `input` up to the end of the next frame, and returns that frame. Returns null if `input` ended first,
    /// or if the frame must wait for memory, in which case `input` may still be readable.
    byte @Nullable [] readFrame(ByteBuf input, int maxFrameBytes) throws ProtocolException {
        if (frame == null) {
            for (; filledBytes < Integer.BYTES; filledBytes++) {
                if (!input.isReadable()) {
                    return null;
                }
                lengthBytes = (lengthBytes << Byte.SIZE) | input.readUnsignedByte();
            }
            if (lengthBytes < 0 || lengthBytes > maxFrameBytes) {
                throw new ProtocolException(
                        "Frame lengthBytes=%d is outside 0..%d".formatted(lengthBytes, maxFrameBytes));
            }
            if (!budget.tryStartFrame(lengthBytes)) {
                return null;
            }
            frame = new byte[lengthBytes];
            filledBytes = 0;
        }
        int byteCount = Math.min(input.readableBytes(), lengthBytes - filledBytes);
        input.readBytes(frame, filledBytes, byteCount);
        filledBytes += byteCount;
        if (filledBytes < lengthBytes) {
            budget.recordProgress(lengthBytes);
            return null;
        }
        byte[] completeFrame = frame;
        releaseFrame();
        return completeFrame;
    }

    void releaseFrame() {
        if (frame != null) {
            budget.endFrame(lengthBytes);
            frame = null;
            filledBytes = 0;
        }
    }
}
