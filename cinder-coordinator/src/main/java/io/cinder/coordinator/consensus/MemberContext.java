package io.cinder.coordinator.consensus;

import io.cinder.coordinator.store.CheckpointStore;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.protocol.rpc.Rpc;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// What all parts of a member share for the life of its process.
record MemberContext(
        Environment environment,
        Rpc rpc,
        CheckpointStore store,
        StateMachine stateMachine,
        GroupSettings settings,
        ConsensusConfig config) {
    Scheduler getScheduler() {
        return environment.scheduler();
    }

    <T extends @Nullable Object> CompletableFuture<T> runInBackground(Callable<T> task) {
        return environment.workers().submit(WorkClass.BACKGROUND, task);
    }
}
