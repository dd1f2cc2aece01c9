package io.cinder.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.transport.Sockets;
import io.cinder.server.memory.ClientMemory;
import io.cinder.server.memory.ConnectionBudget;
import io.cinder.server.security.Authenticator;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Accepts HTTP/1.1 connections and serves a [Router]. Thread-safe.
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the outcome of closing a channel.
public final class HttpServer implements AutoCloseable {
    /// An I/O thread only copies bytes, at several times the rate at which a core parses them.
    private static final int CORES_PER_IO_THREAD = 4;

    private final RequestDispatcher dispatcher;
    private final ConnectionBudget connectionBudget;
    private final @Nullable Supplier<SslContext> tlsContext;
    private final Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();
    private final EventLoopGroup ioThreads = Sockets.createEventLoopGroup(
            "http-io", Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_IO_THREAD));
    private final SocketPoller poller = new SocketPoller();
    private final Channel listener;

    /// Listens on `address`, with TLS unless `tlsContext` is null.
    public HttpServer(
            InetSocketAddress address,
            @Nullable Supplier<SslContext> tlsContext,
            Router router,
            Authenticator authenticator,
            ClientMemory memory) {
        this.connectionBudget = memory.connections();
        this.dispatcher = new RequestDispatcher(router, authenticator, memory.requests());
        this.tlsContext = tlsContext;
        ChannelFuture bind = new ServerBootstrap()
                .group(ioThreads)
                .channel(Sockets.getServerChannelClass())
                .handler(poller)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptConnection(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bind.isSuccess()) {
            ioThreads.shutdownGracefully();
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot listen for HTTP on %s: %s"
                            .formatted(address, bind.cause().getMessage()),
                    bind.cause());
        }
        listener = bind.channel();
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /// Completes once each request that has now reached this host has an [HttpExchange#getArrivalNanos] in the past.
    public CompletableFuture<Void> pollSockets() {
        return poller.pollSockets(listener, ioThreads, connections::size);
    }

    private void acceptConnection(SocketChannel channel) {
        if (connections.size() >= HttpLimits.MAX_CONNECTIONS) {
            channel.close();
            return;
        }

        if (tlsContext != null) {
            // A body waits in records of 16 KB, for which the default allocator would keep allocating native memory.
            channel.config().setAllocator(PooledByteBufAllocator.DEFAULT);
            channel.pipeline().addLast(tlsContext.get().newHandler(channel.alloc()));
        }
        var decoder = new RequestDecoder();
        var connection = new HttpConnection(
                channel, dispatcher, decoder, new ConnectionMemory(channel, decoder, connectionBudget));
        connections.add(connection);
        channel.closeFuture().addListener(_ -> connections.remove(connection));
        channel.config().setRecvByteBufAllocator(new CappedReadAllocator(connection::getMaxReadBytes));
        var encoder = new HttpResponseEncoder() {
            @Override
            protected boolean isContentAlwaysEmpty(HttpResponse response) {
                return connection.isAnsweringHead() || super.isContentAlwaysEmpty(response);
            }
        };
        channel.pipeline()
                .addLast(new IdleStateHandler(0, 0, HttpLimits.IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .addLast(decoder, encoder)
                .addLast(connection);
    }

    /// Stops accepting connections, and waits up to `timeout` for the running requests.
    public void drainRequests(Duration timeout) {
        dispatcher.startDraining();
        listener.close().awaitUninterruptibly();
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!connections.stream().allMatch(HttpConnection::isIdle) && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
    }

    @Override
    public void close() {
        ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
