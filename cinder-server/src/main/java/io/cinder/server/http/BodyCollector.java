package io.cinder.server.http;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.server.memory.StatementBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;

/// Collects a request body in memory, up to a limit and within the budget of the process.
final class BodyCollector implements BodyListener {
    private final HttpExchange exchange;
    private final int maxBodyBytes;
    private final StatementBudget.Reservation reservation;
    private final Consumer<StatementBudget.Reservation> handler;
    private ByteArrayOutputStream body = new ByteArrayOutputStream();

    /// `handler` runs once the body is complete, and closes the reservation of that body.
    BodyCollector(
            HttpExchange exchange,
            int maxBodyBytes,
            StatementBudget budget,
            Consumer<StatementBudget.Reservation> handler) {
        this.exchange = exchange;
        this.maxBodyBytes = maxBodyBytes;
        this.reservation = budget.openReservation();
        this.handler = handler;
    }

    @Override
    public void onContent(ByteBuf content) {
        int sizeBytes = body.size() + content.readableBytes();
        if (sizeBytes > maxBodyBytes) {
            refuseRequest(new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The request body exceeds the limit of %d bytes".formatted(maxBodyBytes)));
            return;
        }
        try {
            reservation.setSizeBytes(sizeBytes);
            body.writeBytes(ByteBufUtil.getBytes(content));
        } catch (CinderException error) {
            refuseRequest(error);
        }
    }

    @Override
    public void onEnd() {
        exchange.setBody(body.toByteArray());
        body = new ByteArrayOutputStream(0);
        handler.accept(reservation);
    }

    @Override
    public void onTruncated() {
        refuseRequest(new CinderException(
                ErrorCode.INVALID_ARGUMENT, "The request body is truncated after %d bytes".formatted(body.size())));
    }

    private void refuseRequest(CinderException error) {
        reservation.close();
        exchange.sendError(error);
    }
}
