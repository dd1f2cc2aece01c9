package io.cinder.load.kafka;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.TransportLayer;
import org.apache.kafka.common.security.authenticator.SaslClientAuthenticator;
import org.jspecify.annotations.Nullable;

/// Observes the decrypted bytes of one Kafka client's connections, and refuses oversized responses. It is confined to
/// that client's network thread, except for [#findAnyFailure].
///
/// The client allocates as many bytes as the first four of a response state, which for `HTTP` is 1.2 GB.
final class BrokerConnections {
    /// One TCP connection.
    final class Connection {
        private final String nodeId;
        private final TransportLayer transport;
        private final ByteBuffer lengthPrefix = ByteBuffer.allocate(Integer.BYTES);
        private int remainingBytes;
        private boolean hasResponse;
        private long lastActivityNanos = System.nanoTime();

        private Connection(String nodeId, TransportLayer transport) {
            this.nodeId = nodeId;
            this.transport = transport;
        }

        boolean isOpen() {
            return transport.isOpen();
        }

        private @Nullable Object invokeTransport(Method method, Object @Nullable [] arguments) throws Throwable {
            switch (method.getName()) {
                case "read" -> {
                    checkArgument(requireNonNull(arguments)[0] instanceof ByteBuffer, "Unsupported %s", method);
                    return readBytes((ByteBuffer) arguments[0]);
                }
                case "write" -> lastActivityNanos = System.nanoTime();
                case "close" -> {
                    if (!hasResponse) {
                        failuresByNodeId.putIfAbsent(nodeId, "the connection failed before any response");
                    }
                }
                default -> {}
            }
            return ClientInternals.invokeMethod(transport, method, arguments);
        }

        private int readBytes(ByteBuffer target) throws IOException {
            int position = target.position();
            int byteCount = transport.read(target);
            if (byteCount > 0) {
                lastActivityNanos = System.nanoTime();
                receivedBytes += byteCount;
            }
            while (position < target.position()) {
                if (remainingBytes > 0) {
                    int skippedBytes = Math.min(remainingBytes, target.position() - position);
                    remainingBytes -= skippedBytes;
                    position += skippedBytes;
                } else if (!lengthPrefix.put(target.get(position++)).hasRemaining()) {
                    startResponse(lengthPrefix.clear().getInt(0));
                }
            }
            return byteCount;
        }

        private void startResponse(int sizeBytes) throws IOException {
            if (sizeBytes >= 0 && sizeBytes <= maxResponseBytes) {
                long startNanos = System.nanoTime();
                onResponse.accept(nodeId, sizeBytes);
                excludeWait(System.nanoTime() - startNanos);
                remainingBytes = sizeBytes;
                hasResponse = true;
                failuresByNodeId.remove(nodeId);
                return;
            }
            String failure = hasResponse
                    ? "a response has sizeBytes=%d, but the limit is %d".formatted(sizeBytes, maxResponseBytes)
                    : "the answer is not in the Kafka protocol; check the port and property.security.protocol";
            oversizedResponse = hasResponse ? failure : oversizedResponse;
            failuresByNodeId.put(nodeId, failure);
            throw new IOException(failure);
        }
    }

    private final int maxResponseBytes;
    private final ObjIntConsumer<String> onResponse;
    private final Map<String, Connection> connectionsByNodeId = new HashMap<>();
    private final Map<String, String> failuresByNodeId = new ConcurrentHashMap<>();
    private @Nullable String oversizedResponse;
    private long receivedBytes;

    /// @param onResponse gets the node ID and the size of each response before the client allocates it
    BrokerConnections(int maxResponseBytes, ObjIntConsumer<String> onResponse) {
        this.onResponse = onResponse;
        this.maxResponseBytes = maxResponseBytes;
    }

    /// @param client has no connection yet
    void attachTo(KafkaClient client) {
        ClientInternals.replaceField(
                ClientInternals.readField(client, "selector"),
                "channelBuilder",
                ChannelBuilder.class,
                builder -> ClientInternals.interceptMethod(
                        ChannelBuilder.class,
                        builder,
                        "buildChannel",
                        (_, method, arguments) -> observeChannel((KafkaChannel)
                                requireNonNull(ClientInternals.invokeMethod(builder, method, arguments)))));
    }

    /// Returns the latest connection to a node that has answered.
    Connection getConnection(String nodeId) {
        return requireNonNull(connectionsByNodeId.get(nodeId));
    }

    /// Returns why the node has not answered since its last failed connection.
    Optional<String> findFailure(String nodeId) {
        return Optional.ofNullable(failuresByNodeId.get(nodeId));
    }

    Optional<String> findAnyFailure() {
        return failuresByNodeId.values().stream().findFirst();
    }

    Optional<String> findOversizedResponse() {
        return Optional.ofNullable(oversizedResponse);
    }

    boolean isReceiving() {
        return connectionsByNodeId.values().stream()
                .anyMatch(connection -> connection.remainingBytes > 0 && connection.isOpen());
    }

    /// Excludes a time in which the client did not read from the silence of all connections.
    private void excludeWait(long durationNanos) {
        connectionsByNodeId
                .values()
                .forEach(connection -> connection.lastActivityNanos +=
                        Math.min(durationNanos, System.nanoTime() - connection.lastActivityNanos));
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    /// Fails the requests of each connection that has carried no byte for [KafkaSettings#REQUEST_TIMEOUT].
    void disconnectSilentNodes(KafkaClient client) {
        for (Connection connection : List.copyOf(connectionsByNodeId.values())) {
            if (System.nanoTime() - connection.lastActivityNanos > KafkaSettings.REQUEST_TIMEOUT.toNanos()
                    && connection.isOpen()
                    && (!connection.hasResponse || client.hasInFlightRequests(connection.nodeId))) {
                failuresByNodeId.put(connection.nodeId, "a request timed out");
                client.disconnect(connection.nodeId);
            }
        }
    }

    private KafkaChannel observeChannel(KafkaChannel channel) {
        var connection =
                new Connection(channel.id(), (TransportLayer) ClientInternals.readField(channel, "transportLayer"));
        connectionsByNodeId.put(channel.id(), connection);
        TransportLayer observed = Reflection.newProxy(
                TransportLayer.class, (_, method, arguments) -> connection.invokeTransport(method, arguments));
        ClientInternals.replaceField(channel, "transportLayer", TransportLayer.class, _ -> observed);
        replaceTransport(ClientInternals.readField(channel, "authenticator"), observed);
        ClientInternals.replaceField(
                channel,
                "authenticatorCreator",
                Supplier.class,
                creator -> () -> replaceTransport(creator.get(), observed));
        return channel;
    }

    /// SASL reads its responses without the channel, also when it authenticates again.
    private static Object replaceTransport(Object authenticator, TransportLayer transport) {
        if (authenticator instanceof SaslClientAuthenticator) {
            ClientInternals.replaceField(authenticator, "transportLayer", TransportLayer.class, _ -> transport);
        }
        return authenticator;
    }
}
