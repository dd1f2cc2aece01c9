package io.cinder.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntSupplier;

/// Sizes the read buffers of one connection by its recent reads, up to a limit that may change with each read.
final class CappedReadAllocator extends AdaptiveRecvByteBufAllocator {
    private final IntSupplier maxReadBytes;

    CappedReadAllocator(IntSupplier maxReadBytes) {
        super(1 << 10, HttpLimits.SMALL_READ_BYTES, HttpLimits.MAX_READ_BYTES);
        this.maxReadBytes = maxReadBytes;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new CappedHandle((ExtendedHandle) super.newHandle());
    }

    private final class CappedHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle adaptive;

        CappedHandle(ExtendedHandle adaptive) {
            super(adaptive);
            this.adaptive = adaptive;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return allocator.ioBuffer(Math.min(guess(), maxReadBytes.getAsInt()));
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
            return adaptive.continueReading(mayHaveMoreData);
        }
    }
}
