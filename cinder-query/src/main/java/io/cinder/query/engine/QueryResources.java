package io.cinder.query.engine;

import io.cinder.query.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;

/// What one admitted query holds on the node that received it. One thread at a time.
final class QueryResources implements AutoCloseable {
    private final QueryDeadline deadline;
    private final MemoryAccount memory;
    private final List<Runnable> cleanupActions = new ArrayList<>();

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

    void addCleanupAction(Runnable action) {
        cleanupActions.add(action);
    }

    @Override
    public void close() {
        memory.close();
        cleanupActions.reversed().forEach(Runnable::run);
        cleanupActions.clear();
    }
}
