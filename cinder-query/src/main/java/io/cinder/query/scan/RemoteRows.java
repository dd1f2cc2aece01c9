package io.cinder.query.scan;

import io.cinder.query.CpuMeter;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.plan.PlanNode;
import java.util.concurrent.CompletableFuture;

/// The input of a scan that has a [PlanNode.Exchange] in place of tablets. Its task holds no worker while it waits.
public interface RemoteRows {
    @FunctionalInterface
    interface Factory {
        /// @param memory that of the whole scan
        RemoteRows startExchange(
                PlanNode.Exchange exchange, ScanRequest.Start request, MemoryAccount memory, CpuMeter cpuMeter);
    }

    /// The operator runs on workers. When it lacks rows, it ends the time slice and returns an empty batch.
    Operator openOperator(ExecutionContext context);

    /// Completes once the operator can advance. The event loop calls it between time slices.
    CompletableFuture<Void> awaitRows();

    /// Event loop.
    void close();
}
