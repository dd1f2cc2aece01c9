package io.cinder.coordinator.machine;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.ddl.DdlCommand;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/// The commands, reads and gauges of the replicated state, and the tasks, services and request handlers of its leader.
/// Each component registers its own.
public final class HandlerRegistry {
    /// @param name the metric's name after `cinder_coordinator_`
    public record StateGauge(String name, String help, LongSupplier reader) {}

    private final Map<Class<?>, Function<Object, ?>> handlers = new HashMap<>();
    private final Map<Class<?>, Consumer<Command<?>>> preconditions = new HashMap<>();
    private final Map<Class<?>, Consumer<Command<?>>> prefetchers = new HashMap<>();
    private final List<Class<? extends Command<?>>> commandTypes = new ArrayList<>();
    private final List<Consumer<RequestService>> endpoints = new ArrayList<>();
    private final List<StateGauge> gauges = new ArrayList<>();

    private final Map<Class<?>, BiFunction<LeaderContext, Object, ?>> leaderHandlers = new HashMap<>();
    private final Map<Class<?>, Function<LeaderContext, ?>> serviceFactories = new LinkedHashMap<>();
    private final List<Consumer<LeaderContext>> termStartActions = new ArrayList<>();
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

    /// Registers an object that each leader creates at the start of its term, for [LeaderContext#getService].
    public <S> void addLeaderService(Class<S> type, Function<LeaderContext, S> factory) {
        checkState(serviceFactories.put(type, factory) == null, "type=%s already has a factory", type.getName());
    }

    /// Registers an action that runs once a term has its services, and before it creates its tasks.
    public void addTermStartAction(Consumer<LeaderContext> action) {
        termStartActions.add(action);
    }

    /// Registers a request that the leader answers from its services, without confirming that it still leads.
    /// Other coordinators answer `NOT_LEADER`.
    public <R, Q extends LeaderRequest<R>> void addLeaderRequest(
            Class<Q> type, BiFunction<LeaderContext, Q, CompletableFuture<R>> handler) {
        addLeaderHandler(type, handler);
        endpoints.add(service -> service.serveLeaderRequest(type));
    }

    /// Like [#addLeaderRequest], but the leader first confirms that it leads. If its term ends before the handler
    /// completes, the request fails with `NOT_LEADER`.
    public <R, Q extends LeaderRequest<R>> void addLeaderRead(
            Class<Q> type, BiFunction<LeaderContext, Q, CompletableFuture<R>> handler) {
        addLeaderHandler(type, handler);
        endpoints.add(service -> service.serveLeaderRead(type));
    }

    /// Registers a metric of every coordinator. The event loop calls `reader` about once a second.
    public void addGauge(String name, String help, LongSupplier reader) {
        gauges.add(new StateGauge(name, help, reader));
    }

    public List<StateGauge> getGauges() {
        return gauges;
    }

    /// Creates the services of a new term, and returns its tasks.
    public List<LeaderTask> startTerm(LeaderContext term) {
        serviceFactories.keySet().forEach(term::getService);
        termStartActions.forEach(action -> action.accept(term));
        return taskFactories.stream().map(factory -> factory.apply(term)).toList();
    }

    <S> S createLeaderService(Class<S> type, LeaderContext term) {
        Function<LeaderContext, ?> factory = serviceFactories.get(type);
        checkState(factory != null, "No component has registered a service of type=%s", type.getName());
        return type.cast(factory.apply(term));
    }

    @SuppressWarnings("unchecked") // Registration ties each handler's result to its request's response type.
    <R> CompletableFuture<R> handleLeaderRequest(LeaderContext term, LeaderRequest<R> request) {
        return (CompletableFuture<R>)
                requireNonNull(leaderHandlers.get(request.getClass())).apply(term, request);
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

    private <Q, R> void addLeaderHandler(Class<Q> type, BiFunction<LeaderContext, Q, R> handler) {
        checkState(!leaderHandlers.containsKey(type), "type=%s already has a handler", type.getName());
        leaderHandlers.put(type, (term, request) -> handler.apply(term, type.cast(request)));
    }

    private static <C> Function<C, Empty> returnEmpty(Consumer<C> handler) {
        return command -> {
            handler.accept(command);
            return Empty.INSTANCE;
        };
    }
}
