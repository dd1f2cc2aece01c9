package io.cinder.query.engine;

import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.WorkClass;
import io.cinder.query.CpuMeter;
import io.cinder.query.QuerySession;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.OperatorFactory;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.ScanTarget;
import io.cinder.query.routing.ScanOwner;
import io.cinder.query.routing.ScanRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/// Connects the operators of a query's own node to the scans of the replicas, the system tables and the workers.
record QuerySources(Environment environment, ScanRouter router, SystemTableRegistry systemTables) {
    OperatorFactory createFactory(
            QueryResources execution,
            ExecutionContext rootContext,
            ScanOwner owner,
            QuerySession session,
            Function<PlanNode.Gather, List<ScanTarget>> selectTablets,
            Consumer<GatherOperator> onGather) {
        QueryDeadline deadline = execution.getDeadline();
        return new OperatorFactory(
                rootContext,
                environment.scheduler()::getNanoTime,
                (source, context) -> {
                    if (source instanceof PlanNode.Gather gather) {
                        var operator = new GatherOperator(
                                router, owner, gather, selectTablets.apply(gather), deadline, context);
                        execution.addCleanupAction(operator::close);
                        onGather.accept(operator);
                        return operator;
                    }
                    return systemTables.openTable((PlanNode.SystemScan) source, session);
                },
                tasks -> deadline.awaitResult(runOnWorkers(tasks, deadline.getCpuMeter())));
    }

    private CompletableFuture<Void> runOnWorkers(List<Runnable> tasks, CpuMeter cpuMeter) {
        return Futures.callOnEventLoop(
                environment.scheduler(),
                () -> Futures.allOf(tasks.stream()
                        .map(task -> environment
                                .workers()
                                .submit(
                                        WorkClass.QUERY,
                                        environment.scheduler(),
                                        () -> cpuMeter.measureWork(() -> {
                                            task.run();
                                            return true;
                                        })))
                        .toList()));
    }
}
