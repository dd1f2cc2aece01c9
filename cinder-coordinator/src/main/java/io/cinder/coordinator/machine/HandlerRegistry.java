package io.cinder.coordinator.machine;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/// The commands, reads and leader tasks of the replicated state. Each component registers its own.
public final class HandlerRegistry {
    private final Map<Class<?>, Function<Object, ?>> handlers = new HashMap<>();
    private final Map<Class<?>, Consumer<Command<?>>> preconditions = new HashMap<>();
    private final Map<Class<?>, Consumer<Command<?>>> prefetchers = new HashMap<>();
    private final List<Class<? extends Command<?>>> commandTypes = new ArrayList<>();
    private final List<Consumer<RequestService>> endpoints = new ArrayList<>();

    private final List<Function<LeaderContext, LeaderTask>> taskFactories = new ArrayList<>();

    HandlerRegistry() {}

    /// Registers a command. Its handler depends only on the command and the replicated state, never on configuration.
    ///
    /// To refuse the command, the handler throws a `CinderException` before it changes anything.
    public <R, C extends Command<R>> void addCommand(Class<C> type, Function<C, R> handler) {
        addInternalFunction(type, handler);
        endpoints.add(service -> service.serveCommand(type));
    }

    /// Registers a command as [#addCommand] does. Its handler runs only for the first copy of each request.
    public <C extends DdlCommand> void addDdlCommand(Class<C> type, Consumer<C> handler) {
        addCommand(type, returnEmpty(handler));
    }

    /// Registers the command of a [LeaderTask]. Other processes cannot send it.
    ///
    /// The state may have changed since the task decided, so the handler checks the decision again.
    public <C extends Command<Empty>> void addInternalCommand(Class<C> type, Consumer<C> handler) {
        addInternalFunction(type, returnEmpty(handler));
    }

    /// Like [#addInternalCommand], for a command with a response.
    public <R, C extends Command<R>> void addInternalFunction(Class<C> type, Function<C, R> handler) {
        addHandler(type, handler);
        commandTypes.add(type);
    }

    /// Registers a check that refuses commands which release 0.2.0 accepted. It throws a `CinderException`, and
    /// changes nothing.
    ///
    /// From feature level 3, it runs before the command's handler. The logged commands of earlier
    /// levels keep their effect.
    public <C extends Command<?>> void addPrecondition(Class<C> type, Consumer<C> check) {
        preconditions.merge(type, command -> check.accept(type.cast(command)), Consumer::andThen);
    }

    /// Registers a function that calls [StoredMap#prefetchValue] for the records that a logged command will read.
    public <C extends Command<?>> void addPrefetcher(Class<C> type, Consumer<C> prefetcher) {
        prefetchers.put(type, command -> prefetcher.accept(type.cast(command)));
    }

    /// Registers a read. Its response must not share mutable objects with the state.
    public <R, Q extends LinearizableRead<R>> void addRead(Class<Q> type, Function<Q, R> handler) {
        addHandler(type, handler);
        endpoints.add(service -> service.serveRead(type));
    }

    /// Registers a task that each leader creates at the start of its term.
    public void addLeaderTask(Function<LeaderContext, LeaderTask> factory) {
        taskFactories.add(factory);
    }

    public List<LeaderTask> createLeaderTasks(LeaderContext context) {
        return taskFactories.stream().map(factory -> factory.apply(context)).toList();
    }

    @SuppressWarnings("unchecked") // Registration ties each handler's result to its request's response type.
    <R> R handleRequest(Request<R> request) {
        return (R) requireNonNull(handlers.get(request.getClass())).apply(request);
    }

    void prefetchRecords(Command<?> command) {
        prefetchers.getOrDefault(command.getClass(), _ -> {}).accept(command);
    }

    void checkPreconditions(Command<?> command) {
        preconditions.getOrDefault(command.getClass(), _ -> {}).accept(command);
    }

    List<Class<? extends Command<?>>> getCommandTypes() {
        return commandTypes;
    }

    void registerEndpoints(RequestService service) {
        endpoints.forEach(endpoint -> endpoint.accept(service));
    }

    private <Q, R> void addHandler(Class<Q> type, Function<Q, R> handler) {
        checkState(!handlers.containsKey(type), "type=%s already has a handler", type.getName());
        handlers.put(type, request -> handler.apply(type.cast(request)));
    }

    private static <C> Function<C, Empty> returnEmpty(Consumer<C> handler) {
        return command -> {
            handler.accept(command);
            return Empty.INSTANCE;
        };
    }
}
