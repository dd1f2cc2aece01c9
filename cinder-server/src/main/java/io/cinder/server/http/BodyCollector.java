package io.cinder.server.http;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;

/// Collects a request body in memory, up to a limit.
final class BodyCollector implements BodyListener {
    private final HttpExchange exchange;
    private final int maxBodyBytes;
    private final Runnable onComplete;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();

    BodyCollector(HttpExchange exchange, int maxBodyBytes, Runnable onComplete) {
        this.exchange = exchange;
        this.maxBodyBytes = maxBodyBytes;
        this.onComplete = onComplete;
    }

    @Override
    public void onContent(ByteBuf content) {
        if (body.size() + content.readableBytes() > maxBodyBytes) {
            exchange.sendError(new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The request body exceeds the limit of %d bytes".formatted(maxBodyBytes)));
        } else {
            body.writeBytes(ByteBufUtil.getBytes(content));
        }
    }

    @Override
    public void onEnd() {
        exchange.setBody(body.toByteArray());
        onComplete.run();
    }

    @Override
    public void onTruncated() {
        exchange.sendError(new CinderException(
                ErrorCode.INVALID_ARGUMENT, "The request body is truncated after %d bytes".formatted(body.size())));
    }
}
