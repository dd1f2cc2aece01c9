package io.cinder.coordinator.machine;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ClassToInstanceMap;
import com.google.common.collect.MutableClassToInstanceMap;
import io.cinder.coordinator.consensus.ReplicatedLog;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Environment;
import io.cinder.protocol.membership.SlowNodes;
import io.cinder.protocol.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/// What the tasks, services and request handlers of a leader can use during one term. Confined to the event loop.
///
/// A service is an object that exists once per term, such as the tracker of heartbeats. Components register its
/// factory with [HandlerRegistry#addLeaderService].
public final class LeaderContext {
    private final Environment environment;
    private final Rpc rpc;
    private final CoordinatorConfig config;
    private final ReplicatedLog log;
    private final CommandBatcher batcher;
    private final YieldingExecutor executor;
    private final HandlerRegistry handlers;
    private final Supplier<SlowNodes> slowNodes;
    private final Supplier<List<NodeId>> silentNodeIds;
    private final ClassToInstanceMap<Object> services = MutableClassToInstanceMap.create();
    private final List<Runnable> endActions = new ArrayList<>();
    private boolean hasEnded;

    public LeaderContext(
            Environment environment,
            Rpc rpc,
            CoordinatorConfig config,
            ReplicatedLog log,
            CommandBatcher batcher,
            HandlerRegistry handlers,
            Supplier<SlowNodes> slowNodes,
            Supplier<List<NodeId>> silentNodeIds) {
        this.environment = environment;
        this.rpc = rpc;
        this.config = config;
        this.log = log;
        this.batcher = batcher;
        this.executor = new YieldingExecutor(environment.scheduler());
        this.handlers = handlers;
        this.slowNodes = slowNodes;
        this.silentNodeIds = silentNodeIds;
    }

    public Environment environment() {
        return environment;
    }

    public Rpc rpc() {
        return rpc;
    }

    public CoordinatorConfig config() {
        return config;
    }

    public ReplicatedLog log() {
        return log;
    }

    public CommandBatcher batcher() {
        return batcher;
    }

    /// Returns the executor for work that is too large for one task.
    public YieldingExecutor executor() {
        return executor;
    }

    public Supplier<SlowNodes> slowNodes() {
        return slowNodes;
    }

    /// Supplies the live nodes whose heartbeats have stopped.
    public Supplier<List<NodeId>> silentNodeIds() {
        return silentNodeIds;
    }

    /// See [SlowNodes#getSlowdown].
    public double getSlowdown(NodeId nodeId) {
        return slowNodes.get().getSlowdown(nodeId);
    }

    /// Returns this term's instance of `type`. The factory of another service may call this too.
    public <S> S getService(Class<S> type) {
        S service = services.getInstance(type);
        if (service == null) {
            service = handlers.createLeaderService(type, this);
            addService(type, service);
        }
        return service;
    }

    /// Adds a service that has no registered factory.
    public <S> void addService(Class<S> type, S service) {
        checkArgument(!services.containsKey(type), "The term already has a service of type=%s", type.getName());
        services.putInstance(type, service);
    }

    public void addEndAction(Runnable action) {
        endActions.add(action);
    }

    public void endTerm() {
        hasEnded = true;
        batcher.endTerm();
        endActions.forEach(Runnable::run);
    }

    public boolean hasEnded() {
        return hasEnded;
    }

    /// Throws `NOT_LEADER` if the term has ended.
    public void checkRunning() {
        if (hasEnded) {
            throw new CinderException(ErrorCode.NOT_LEADER, "The coordinator's term ended during the request");
        }
    }
}
