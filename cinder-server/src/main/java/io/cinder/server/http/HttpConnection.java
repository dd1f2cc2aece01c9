package io.cinder.server.http;

import static java.util.Objects.requireNonNull;

import io.cinder.protocol.rpc.Empty;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.NetUtil;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Sequences the exchanges of one connection and applies read backpressure. Its state belongs to the I/O thread.
///
/// Decoded messages wait in a queue until the current exchange can take them. The socket is read only while that queue
/// is empty, so the queue never holds more than one read.
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which channelInactive handles.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    private final SocketChannel channel;
    private final RequestDispatcher dispatcher;
    private final RequestDecoder decoder;
    private final ConnectionMemory memory;
    private final String clientAddress;
    private final Deque<HttpObject> inbound = new ArrayDeque<>();
    /// Volatile for [#isIdle].
    private volatile @Nullable HttpExchange current;

    /// That of the last request, if it was accepted. Any thread may use this.
    volatile RequestDispatcher.@Nullable Login acceptedLogin;

    private @Nullable BodyListener bodyListener;
    /// The last write of the current response; null until the response is complete.
    private @Nullable ChannelFuture responseEnd;

    private @Nullable Future<?> discardTimer;
    private boolean paused;
    private boolean bodyEnded;
    private boolean keepAlive = true;
    private boolean delivering;
    private boolean disconnected;

    HttpConnection(
            SocketChannel channel, RequestDispatcher dispatcher, RequestDecoder decoder, ConnectionMemory memory) {
        this.decoder = decoder;
        this.memory = memory;
        this.channel = channel;
        this.dispatcher = dispatcher;
        this.clientAddress = NetUtil.toSocketAddressString(channel.remoteAddress());
    }

    boolean usesTls() {
        return channel.pipeline().get(SslHandler.class) != null;
    }

    String getClientAddress() {
        return clientAddress;
    }

    /// Any thread may call this.
    boolean isIdle() {
        return current == null;
    }

    boolean isAnsweringHead() {
        return requireNonNull(current).request.method().equals(HttpMethod.HEAD);
    }

    int getMaxReadBytes() {
        return memory.getMaxReadBytes(consumesBody());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        updateMemory();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        inbound.add((HttpObject) message);
        memory.recordQueuedMessage(inbound.getLast());
        deliverMessages();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        updateMemory();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        handleInputEnd();
    }

    /// A client that has closed only its output looks like one that has gone, but still gets its responses.
    private void handleInputEnd() {
        disconnected = true;
        HttpExchange exchange = current;
        // A body that arrived whole is still delivered, so that a load slower than its client's timeout completes.
        while (!inbound.isEmpty() && !(inbound.getLast() instanceof LastHttpContent)) {
            ReferenceCountUtil.release(inbound.removeLast());
        }
        if (exchange != null) {
            exchange.notifyDisconnect();
        }
        deliverMessages();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            handleInputEnd();
            if (current == null) {
                channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            }
        }

        if (event instanceof IdleStateEvent && waitsForClient()) {
            closeChannel();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        LOG.debug("Closing the HTTP connection from {}", clientAddress, failure);
        closeChannel();
    }

    /// Runs `action` on the I/O thread, unless `exchange` has ended. Any thread may call this.
    void runIfCurrent(HttpExchange exchange, Runnable action) {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> runIfCurrent(exchange, action));
        } else if (exchange.equals(current)) {
            action.run();
        }
    }

    void startBody(BodyListener listener) {
        HttpExchange exchange = requireNonNull(current);
        if (exchange.hasResponseStarted()) {
            return;
        }
        bodyListener = listener;
        if (HttpUtil.is100ContinueExpected(exchange.request)) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        deliverMessages();
    }

    void setPaused(boolean paused) {
        this.paused = paused;
        deliverMessages();
    }

    void writeResponse(HttpResponse response) {
        HttpRequest request = requireNonNull(current).request;
        // A client that got no `100 Continue` may or may not send its body, so the next request cannot be located.
        boolean bodyWithheld = bodyListener == null && HttpUtil.is100ContinueExpected(request);
        boolean delimited = HttpUtil.isContentLengthSet(response) || HttpUtil.isTransferEncodingChunked(response);
        keepAlive &= HttpUtil.isKeepAlive(request) && delimited && !bodyWithheld && !dispatcher.isDraining();
        keepAlive &= mayHaveNextRequest();
        HttpUtil.setKeepAlive(
                response.headers(), keepAlive ? request.protocolVersion() : HttpVersion.HTTP_1_1, keepAlive);
        ChannelFuture write = channel.writeAndFlush(response);
        if (response instanceof LastHttpContent) {
            endResponse(write);
        }
    }

    /// Any thread may call this. The result completes when the socket has taken the bytes.
    CompletableFuture<Empty> writeChunk(byte[] bytes) {
        var result = new CompletableFuture<Empty>();
        channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)))
                .addListener(write -> {
                    if (write.isSuccess()) {
                        result.complete(Empty.INSTANCE);
                    } else {
                        result.completeExceptionally(write.cause());
                    }
                });
        return result;
    }

    void endChunkedResponse() {
        endResponse(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT));
    }

    /// Ends the exchange without completing its response.
    void abortResponse() {
        keepAlive = false;
        requireNonNull(current).notifyDisconnect();
        ChannelFuture closing = channel.close();
        if (responseEnd == null) {
            endResponse(closing);
        }
    }

    private void closeChannel() {
        channel.close();
    }

    /// Discards the rest of the request: closing a socket that has unread input can destroy the response in transit.
    private void endResponse(ChannelFuture lastWrite) {
        responseEnd = lastWrite;
        bodyListener = null;
        if (!bodyEnded) {
            discardTimer = channel.eventLoop()
                    .schedule(this::closeChannel, HttpLimits.DISCARD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        }
        lastWrite.addListener(_ -> deliverMessages());
        deliverMessages();
    }

    private void deliverMessages() {
        if (delivering) {
            return;
        }
        delivering = true;
        try {
            boolean progressed = true;
            while (progressed) {
                progressed = advanceExchange();
            }
        } catch (RuntimeException failure) {
            LOG.error("Cannot process a request from {}", clientAddress, failure);
            releaseMessages();
            closeChannel();
        } finally {
            delivering = false;
        }
        // A read after the end of the input fails, and closes the channel before the response.
        if (!disconnected) {
            channel.config().setAutoRead(inbound.isEmpty());
        }
        updateMemory();
    }

    /// A request that continues after its client has gone keeps its memory until it ends.
    private void updateMemory() {
        if (inbound.isEmpty()) {
            memory.recordEmptyQueue();
        }
        if (current == null && !channel.isActive()) {
            memory.close();
        } else if (!memory.tryUpdate(current != null, waitsForClient(), consumesBody())) {
            keepAlive = false;
            closeChannel();
        }
    }

    private boolean consumesBody() {
        return !bodyEnded && hasConsumer() && !isPaused();
    }

    private boolean waitsForClient() {
        return current == null || responseEnd != null || (bodyListener instanceof BodyCollector && !bodyEnded);
    }

    private boolean mayHaveNextRequest() {
        return !disconnected || inbound.stream().anyMatch(HttpRequest.class::isInstance);
    }

    private boolean hasConsumer() {
        return bodyListener != null || responseEnd != null;
    }

    /// Takes one step, and returns false if none is possible.
    private boolean advanceExchange() {
        if (current == null) {
            return startExchange();
        }
        if (bodyEnded) {
            return finishExchange();
        }
        if (hasConsumer() && inbound.isEmpty() && disconnected) {
            endBody(BodyListener::onTruncated);
            return true;
        }
        if (!hasConsumer() || inbound.isEmpty() || isPaused()) {
            return false;
        }
        deliverContent((HttpContent) inbound.element());
        return true;
    }

    private boolean startExchange() {
        if (!keepAlive) {
            releaseMessages();
        }
        if (inbound.isEmpty()) {
            return false;
        }
        var request = (HttpRequest) inbound.remove();
        var exchange = new HttpExchange(this, request, decoder.getRequestStartNanos());
        current = exchange;
        paused = false;
        // The decoder emits nothing after an invalid request.
        bodyEnded = request.decoderResult().isFailure();
        keepAlive = !bodyEnded;
        ReferenceCountUtil.release(request);
        if (disconnected) {
            exchange.notifyDisconnect();
        }
        dispatcher.dispatchRequest(this, exchange);
        return true;
    }

    private void deliverContent(HttpContent content) {
        if (bodyListener != null && content.content().isReadable()) {
            bodyListener.onContent(content.content());
            if (isPaused()) {
                return;
            }
        }
        inbound.remove();
        content.release();
        if (content.decoderResult().isFailure()) {
            keepAlive = false;
            endBody(BodyListener::onTruncated);
            closeChannel();
        } else if (content instanceof LastHttpContent last) {
            requireNonNull(current).setTrailers(last.trailingHeaders());
            endBody(BodyListener::onEnd);
        }
    }

    private boolean isPaused() {
        return paused && responseEnd == null;
    }

    private void endBody(Consumer<BodyListener> notification) {
        bodyEnded = true;
        if (bodyListener != null) {
            notification.accept(bodyListener);
        }
    }

    /// Waits for the write, so that a client that reads nothing cannot accumulate responses.
    private boolean finishExchange() {
        if (responseEnd == null || !responseEnd.isDone()) {
            return false;
        }
        if (!keepAlive || !mayHaveNextRequest()) {
            responseEnd.addListener(ChannelFutureListener.CLOSE);
        }
        if (discardTimer != null) {
            discardTimer.cancel(false);
        }
        discardTimer = null;
        responseEnd = null;
        current = null;
        return true;
    }

    private void releaseMessages() {
        inbound.forEach(ReferenceCountUtil::release);
        inbound.clear();
    }
}
