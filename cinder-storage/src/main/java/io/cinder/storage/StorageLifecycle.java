package io.cinder.storage;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.rpc.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// The phase of a node's storage engine, which decides whether requests reach it. It belongs to the event loop.

final class StorageLifecycle {
    enum Phase {
        STARTING,
        SERVING,
        STOPPED
    }

    private final NodeContext context;
    private final List<Runnable> startActions = new ArrayList<>();
    private final List<Runnable> stopActions = new ArrayList<>();
    private volatile Phase phase = Phase.STARTING;

    StorageLifecycle(NodeContext context) {
        this.context = context;
    }

    /// Any thread may call this.
    boolean isServing() {
        return phase == Phase.SERVING;
    }

    void checkServing() {
        if (!isServing()) {
            throw new CinderException(
                    ErrorCode.UNREACHABLE,
                    "The storage of nodeId=%s is starting or stopping"
                            .formatted(context.incarnation().nodeId()));
        }
    }

    /// Runs `start` when the node begins to serve, and `stop` when it stops, even if it never served.
    void addComponent(Runnable start, Runnable stop) {
        startActions.add(start);
        addStopAction(stop);
    }

    void addStopAction(Runnable stop) {
        stopActions.add(stop);
    }

    void startServing() {
        if (phase == Phase.STARTING) {
            phase = Phase.SERVING;
            startActions.forEach(Runnable::run);
        }
    }

    void stopServing() {
        phase = Phase.STOPPED;
        stopActions.forEach(Runnable::run);
    }

    <R, Q extends Request<R>> void registerHandler(Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        context.rpc().registerHandler(type, request -> {
            checkServing();
            return handler.apply(request);
        });
    }
}
