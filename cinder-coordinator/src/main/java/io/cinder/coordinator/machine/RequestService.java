package io.cinder.coordinator.machine;

import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Environment;
import io.cinder.protocol.coordinator.ChunkableRead;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.coordinator.ReadResponseChunk;
import io.cinder.protocol.rpc.Rpc;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/// Serves the registered commands, reads and leader requests over RPC. Confined to the event loop.
public final class RequestService {
    private final ResponseChunkService chunks;
    private final YieldingExecutor readExecutor;
    private final Rpc rpc;
    private final ReplicatedLog log;
    private final Supplier<CommandProcessor> processor;
    private final Supplier<LeaderContext> term;

    /// @param processor returns the current generation of the state
    /// @param term returns the current term, or throws `NOT_LEADER`
    public RequestService(
            Environment environment,
            Rpc rpc,
            ReplicatedLog log,
            Supplier<CommandProcessor> processor,
            Supplier<LeaderContext> term) {
        this.chunks = new ResponseChunkService(environment);
        this.readExecutor = new YieldingExecutor(environment.scheduler());
        this.rpc = rpc;
        this.log = log;
        this.processor = processor;
        this.term = term;
    }

    public void start() {
        processor.get().getHandlers().registerEndpoints(this);
        rpc.registerHandler(
                ReadResponseChunk.class,
                request -> log.confirmLeadership()
                        .thenCompose(
                                _ -> chunks.readChunk(request, processor.get().getHandlers())));
    }

    <R, C extends Command<R>> void serveCommand(Class<C> type) {
        rpc.registerHandler(type, command -> term.get().batcher().submitCommand(command));
    }

    <R, Q extends LinearizableRead<R>> void serveRead(Class<Q> type) {
        rpc.registerHandler(
                type,
                read -> log.confirmLeadership().thenCompose(_ -> readExecutor.submitTask(() -> answerRead(read))));
    }

    <R, Q extends LeaderRequest<R>> void serveLeaderRequest(Class<Q> type) {
        rpc.registerHandler(type, request -> answerLeaderRequest(term.get(), request));
    }

    <R, Q extends LeaderRequest<R>> void serveLeaderRead(Class<Q> type) {
        serveLeaderRead(type, this::answerLeaderRequest);
    }

    /// Serves a request as [HandlerRegistry#addLeaderRead] does, with a handler that outlives the state's generation.
    public <R, Q extends LeaderRequest<R>> void serveLeaderRead(
            Class<Q> type, BiFunction<LeaderContext, Q, CompletableFuture<R>> handler) {
        rpc.registerHandler(
                type,
                request -> log.confirmLeadership().thenCompose(_ -> {
                    LeaderContext current = term.get();
                    return handler.apply(current, request).whenComplete((_, _) -> current.checkRunning());
                }));
    }

    private <R> CompletableFuture<R> answerLeaderRequest(LeaderContext current, LeaderRequest<R> request) {
        return processor.get().getHandlers().handleLeaderRequest(current, request);
    }

    /// One confirmation releases the reads of all nodes, so each gets its own task. Any later state is linearizable
    /// too.
    private <R> R answerRead(LinearizableRead<R> read) {
        R response = processor.get().getHandlers().handleRequest(read);
        if (read instanceof ChunkableRead<R> chunkable && chunkable.isTooLarge(response)) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The response to request=%s must be read in chunks"
                            .formatted(read.getClass().getSimpleName()));
        }
        return response;
    }
}
