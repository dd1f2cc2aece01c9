package io.cinder.protocol.rpc;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.transport.Address;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.protocol.transport.Transport;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Matches responses to requests over a [Transport]. It belongs to the event loop.
///
///     Frame := kind:int8 typeId:int16 callId:int64 payload     (big-endian; the payload is a RecordCodec value)
public final class TransportRpc implements Rpc {
    private static final Logger LOG = LoggerFactory.getLogger(TransportRpc.class);
    private static final RecordCodec<Failure> FAILURE_CODEC = RecordCodec.of(Failure.class);

    private static final int HEADER_BYTES = Byte.BYTES + Short.BYTES + Long.BYTES;
    private static final byte ONE_WAY = 0;
    private static final byte REQUEST = 1;
    private static final byte RESPONSE = 2;
    private static final byte FAILURE = 3;
    private static final byte RELAY_REQUEST = 4;

    /// @param logMessage null if it equals `message`, or if an earlier release sent the failure
    record Failure(ErrorCode code, String message, @Nullable String logMessage) {
        static Failure of(CinderException failure) {
            String logMessage = failure.getLogMessage();
            return new Failure(
                    failure.getCode(),
                    failure.getMessage(),
                    logMessage.equals(failure.getMessage()) ? null : logMessage);
        }
    }

    private record Route(Address peer, TrafficClass trafficClass) {}

    private record PendingCall(Route route, MessageType type, CompletableFuture<Object> result, Cancellable timer) {}

    private record Handler(MessageType type, Function<Object, CompletableFuture<?>> function) {}

    private record Receiver(MessageType type, BiConsumer<Address, Object> consumer) {}

    private final Scheduler scheduler;
    private final Transport transport;
    private final FrameCounter sentFrames;
    private final Map<Integer, Handler> handlers = new HashMap<>();
    private final Map<Integer, Receiver> receivers = new HashMap<>();
    private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
    private final ListMultimap<TrafficClass, Consumer<Address>> unreachableListeners = ArrayListMultimap.create();
    private @Nullable Function<Request<?>, CompletableFuture<?>> relay;
    private long nextCallId;

    /// Becomes the listener of `transport`.
    public TransportRpc(Scheduler scheduler, Transport transport, RandomGenerator random) {
        this(scheduler, transport, random, new FrameCounter());
    }

    public TransportRpc(Scheduler scheduler, Transport transport, RandomGenerator random, FrameCounter sentFrames) {
        this.sentFrames = sentFrames;
        this.scheduler = scheduler;
        this.transport = transport;
        // A random origin keeps a response for an earlier run of this process from matching a call of this run.
        this.nextCallId = random.nextLong();
        transport.setListener(new FrameListener());
    }

    @Override
    public Address getLocalAddress() {
        return transport.getLocalAddress();
    }

    @Override
    public <R> CompletableFuture<R> call(
            Address destination, TrafficClass trafficClass, Request<R> request, Duration timeout) {
        return startCall(REQUEST, new Route(destination, trafficClass), request, timeout);
    }

    @Override
    public <R> CompletableFuture<R> callRelay(Address relay, Request<R> request, Duration timeout) {
        return startCall(RELAY_REQUEST, new Route(relay, request.getTrafficClass()), request, timeout);
    }

    @Override
    public void registerRelay(Function<Request<?>, CompletableFuture<?>> relay) {
        this.relay = relay;
    }

    @SuppressWarnings("unchecked") // The handler and the response codec of a Request<R> both produce an R.
    private <R> CompletableFuture<R> startCall(byte kind, Route route, Request<R> request, Duration timeout) {
        long callId = nextCallId++;
        Address destination = route.peer();
        Class<?> requestClass = request.getClass();
        MessageType type = MessageType.of(requestClass);
        Cancellable timer = scheduler.schedule(
                timeout,
                () -> failCall(
                        callId,
                        new CinderException(
                                ErrorCode.TIMEOUT,
                                "No response to %s from address=%s within timeoutMs=%d"
                                        .formatted(requestClass.getSimpleName(), destination, timeout.toMillis()))));
        var result = new CompletableFuture<Object>();
        pendingCalls.put(callId, new PendingCall(route, type, result, timer));
        if (destination.equals(getLocalAddress())) {
            scheduler.execute(() -> Futures.addCallback(
                    invokeHandler(kind, type.typeId(), _ -> request),
                    scheduler,
                    response -> completeCall(callId, response),
                    failure -> failCall(callId, failure)));
        } else {
            try {
                sendFrame(route, kind, type.typeId(), callId, encodePayload(type, type.codec(), request));
            } catch (CinderException failure) {
                failCall(callId, failure);
            }
        }
        return (CompletableFuture<R>) result;
    }

    @Override
    public void send(Address destination, TrafficClass trafficClass, Message message) {
        MessageType type = MessageType.of(message.getClass());
        if (destination.equals(getLocalAddress())) {
            scheduler.execute(() -> {
                Receiver receiver = receivers.get(type.typeId());
                if (receiver != null) {
                    receiver.consumer().accept(destination, message);
                }
            });
        } else {
            sendFrame(
                    new Route(destination, trafficClass),
                    ONE_WAY,
                    type.typeId(),
                    0,
                    encodePayload(type, type.codec(), message));
        }
    }

    @Override
    public <R, Q extends Request<R>> void registerHandler(Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        MessageType messageType = getUnregisteredType(type);
        handlers.put(messageType.typeId(), new Handler(messageType, request -> handler.apply(type.cast(request))));
    }

    @Override
    public <M extends Message> void registerReceiver(Class<M> type, BiConsumer<Address, M> receiver) {
        MessageType messageType = getUnregisteredType(type);
        receivers.put(
                messageType.typeId(),
                new Receiver(messageType, (source, message) -> receiver.accept(source, type.cast(message))));
    }

    @Override
    public void addUnreachableListener(TrafficClass trafficClass, Consumer<Address> listener) {
        unreachableListeners.put(trafficClass, listener);
    }

    private MessageType getUnregisteredType(Class<?> type) {
        MessageType messageType = MessageType.of(type);
        int typeId = messageType.typeId();
        checkState(
                !handlers.containsKey(typeId) && !receivers.containsKey(typeId),
                "typeId=%s of %s is already registered",
                typeId,
                type);
        return messageType;
    }

    private CompletableFuture<?> invokeHandler(byte kind, int typeId, Function<MessageType, Object> requestDecoder) {
        Handler handler = handlers.get(typeId);
        if (handler == null) {
            return CompletableFuture.failedFuture(new CinderException(
                    ErrorCode.UNREACHABLE,
                    "The process at address=%s has no handler for typeId=%d; it may be starting"
                            .formatted(getLocalAddress(), typeId)));
        }
        CompletableFuture<?> response;
        try {
            Object request = requestDecoder.apply(handler.type());
            response = kind == RELAY_REQUEST && relay != null
                    ? relay.apply((Request<?>) request)
                    : handler.function().apply(request);
        } catch (RuntimeException failure) {
            response = CompletableFuture.failedFuture(failure);
        }
        return response.whenComplete((_, failure) -> {
            if (failure != null && CinderException.from(failure).getCode() == ErrorCode.INTERNAL_ERROR) {
                LOG.error("The handler of typeId={} failed", typeId, failure);
            }
        });
    }

    private void answerRequest(byte kind, Route route, int typeId, long callId, ByteBuffer payload) {
        Futures.addCallback(
                invokeHandler(kind, typeId, type -> type.codec().decode(payload))
                        .thenApply(response -> {
                            MessageType type =
                                    requireNonNull(handlers.get(typeId)).type();
                            return encodePayload(type, type.responseCodec(), response);
                        }),
                scheduler,
                response -> sendFrame(route, RESPONSE, typeId, callId, response),
                failure ->
                        sendFrame(route, FAILURE, typeId, callId, FAILURE_CODEC.encodeToBuffers(Failure.of(failure))));
    }

    private void receiveMessage(Address source, int typeId, ByteBuffer payload) {
        Receiver receiver = receivers.get(typeId);
        if (receiver == null) {
            return;
        }
        Object message;
        try {
            message = receiver.type().codec().decode(payload);
        } catch (CinderException failure) {
            LOG.warn("Dropped a message from address={}: {}", source, failure.getMessage());
            return;
        }
        receiver.consumer().accept(source, message);
    }

    private void receiveResponse(byte kind, long callId, ByteBuffer payload) {
        PendingCall call = pendingCalls.get(callId);
        if (call == null) {
            return;
        }
        try {
            if (kind == RESPONSE) {
                completeCall(callId, call.type().responseCodec().decode(payload));
            } else {
                Failure failure = FAILURE_CODEC.decode(payload);
                failCall(callId, new CinderException(failure.code(), failure.message(), failure.logMessage(), null));
            }
        } catch (CinderException failure) {
            failCall(callId, failure);
        }
    }

    private void completeCall(long callId, Object response) {
        PendingCall call = pendingCalls.remove(callId);
        if (call != null) {
            call.timer().cancel();
            call.result().complete(response);
        }
    }

    private void failCall(long callId, CinderException failure) {
        PendingCall call = pendingCalls.remove(callId);
        if (call != null) {
            call.timer().cancel();
            call.result().completeExceptionally(failure);
        }
    }

    /// Counts the frame, which the caller sends.
    private List<ByteBuffer> encodePayload(MessageType type, RecordCodec<Object> codec, Object value) {
        List<ByteBuffer> payload = codec.encodeToBuffers(value);
        long sizeBytes = HEADER_BYTES;
        for (ByteBuffer part : payload) {
            sizeBytes += part.remaining();
        }
        if (sizeBytes > Transport.MAX_FRAME_BYTES) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s has sizeBytes=%d, which exceeds maxFrameBytes=%d"
                            .formatted(value.getClass().getName(), sizeBytes, Transport.MAX_FRAME_BYTES));
        }
        sentFrames.recordFrame(type.name(), sizeBytes);
        return payload;
    }

    private void sendFrame(Route route, byte kind, int typeId, long callId, List<ByteBuffer> payload) {
        List<ByteBuffer> parts = new ArrayList<>(payload.size() + 1);
        parts.add(ByteBuffer.allocate(HEADER_BYTES)
                .put(kind)
                .putShort((short) typeId)
                .putLong(callId)
                .flip());
        parts.addAll(payload);
        transport.sendFrame(route.peer(), route.trafficClass(), parts);
    }

    private final class FrameListener implements Transport.Listener {
        @Override
        public void onFrame(Address source, TrafficClass trafficClass, ByteBuffer frame) {
            if (frame.remaining() < HEADER_BYTES) {
                LOG.warn("Dropped a frame with sizeBytes={} from address={}", frame.remaining(), source);
                return;
            }
            byte kind = frame.order(ByteOrder.BIG_ENDIAN).get();
            int typeId = frame.getShort();
            long callId = frame.getLong();
            switch (kind) {
                case ONE_WAY -> receiveMessage(source, typeId, frame);
                case REQUEST, RELAY_REQUEST ->
                    answerRequest(kind, new Route(source, trafficClass), typeId, callId, frame);
                case RESPONSE, FAILURE -> receiveResponse(kind, callId, frame);
                default -> LOG.warn("Dropped a frame with kind={} from address={}", kind, source);
            }
        }

        @Override
        public void onUnreachable(Address peer, TrafficClass trafficClass) {
            var route = new Route(peer, trafficClass);
            List<Long> callIds = pendingCalls.entrySet().stream()
                    .filter(entry -> entry.getValue().route().equals(route))
                    .map(Map.Entry::getKey)
                    .toList();
            var failure = new CinderException(ErrorCode.UNREACHABLE, "Cannot reach address=" + peer);
            callIds.forEach(callId -> failCall(callId, failure));
            unreachableListeners.get(trafficClass).forEach(listener -> listener.accept(peer));
        }
    }
}
