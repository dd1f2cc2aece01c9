package io.cinder.query.engine;

import io.cinder.query.memory.MemoryAccount;
import io.cinder.sql.planner.PlanningBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// What one admitted query holds on the node that received it. One thread at a time, but any thread may read its state.
final class QueryResources implements AutoCloseable {
    private final QueryDeadline deadline;
    private final MemoryAccount memory;
    private final List<Runnable> cleanupActions = new ArrayList<>();

    /// The elapsed time at which the query began to wait for its reader; null while it does not.
    private volatile @Nullable Duration idleStart;

    QueryResources(QueryDeadline deadline, MemoryAccount memory) {
        this.deadline = deadline;
        this.memory = memory;
    }

    QueryDeadline getDeadline() {
        return deadline;
    }

    MemoryAccount getMemory() {
        return memory;
    }

    /// Returns the resources of one execution, which the caller must close.
    QueryResources openChild() {
        return new QueryResources(deadline, memory.openChild());
    }

    void setIdle(boolean isIdle) {
        idleStart = isIdle ? deadline.getElapsedTime() : null;
    }

    boolean isIdleFor(Duration duration) {
        Duration start = idleStart;
        return start != null && deadline.getElapsedTime().minus(start).compareTo(duration) >= 0;
    }

    void addCleanupAction(Runnable action) {
        cleanupActions.add(action);
    }

    /// Returns the result of `step`, or closes these resources and throws its failure.
    <T> T closeOnFailure(Supplier<T> step) {
        try {
            return step.get();
        } catch (StackOverflowError overflow) {
            close();
            throw PlanningBudget.createNestingError(overflow);
        } catch (RuntimeException | Error failure) {
            close();
            throw failure;
        }
    }

    @Override
    public void close() {
        memory.close();
        cleanupActions.reversed().forEach(Runnable::run);
        cleanupActions.clear();
    }
}
