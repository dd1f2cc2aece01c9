package io.cinder.query.engine;

import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.MetadataClient;
import io.cinder.query.QueryResult;
import io.cinder.query.QuerySession;
import io.cinder.query.StartedQuery;
import io.cinder.query.memory.QueryMemoryPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Runs a query from its [QueryTemplate] as far as that needs no wait: the snapshot, the admission, the scan and, for a
/// small result, all other steps. The loop of the scans owns it until its completion, and then its caller, whose thread
/// does whatever remains.
final class TemplateQuery implements StartedQuery {
    /// The parts of the engine that every query uses.
    interface Engine {
        RunningQuery createResult(
                QueryTemplate.Instance instance, ClusterSnapshot snapshot, Consumer<GatherOperator> onGather);

        /// Plans the query as if it had no template. Blocks.
        QueryResult planQuery();
    }

    private final Scheduler scheduler;
    private final QueryTemplate template;
    private final FilterTemplate.Conditions conditions;
    private final QuerySession session;
    private final QueryResources resources;
    private final OverloadControl.Ticket ticket;
    private final Engine engine;
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private Cancellable deadlineTimer = () -> {};
    private @Nullable RunningQuery result;
    private @Nullable CinderException failure;

    TemplateQuery(
            Scheduler scheduler,
            QueryTemplate template,
            FilterTemplate.Conditions conditions,
            QuerySession session,
            QueryResources resources,
            OverloadControl.Ticket ticket,
            Engine engine) {
        this.scheduler = scheduler;
        this.template = template;
        this.conditions = conditions;
        this.session = session;
        this.resources = resources;
        this.ticket = ticket;
        this.engine = engine;
    }

    /// Any thread may call this.
    void start(MetadataClient metadata) {
        session.cancellation().addListener(() -> scheduler.execute(() -> complete(false)));
        var _ = ticket.requestShapeAdmission()
                .thenCompose(_ -> metadata.takeSnapshot(template.getTableIds(), session.timeout()))
                .whenCompleteAsync((snapshot, error) -> runStage(error, () -> selectTablets(snapshot)), scheduler);
    }

    @Override
    public CompletableFuture<Boolean> getCompletion() {
        return completion;
    }

    @Override
    public QueryResult takeResult() {
        return resources.closeOnFailure(() -> {
            if (failure != null) {
                throw QueryMemoryPool.toFinalError(failure);
            }
            return result == null ? engine.planQuery() : result;
        });
    }

    private void selectTablets(ClusterSnapshot snapshot) {
        ticket.recordSnapshot();
        QueryTemplate.Instance instance = template.createInstance(conditions, snapshot, session);
        if (instance == null
                || !ticket.tryClassifyPlan(OverloadControl.isNarrow(instance.targets(), template.listViewIds()))) {
            complete(false);
            return;
        }
        deadlineTimer = scheduler.schedule(resources.getDeadline().checkRemainingTime(), () -> complete(false));
        CompletableFuture<Void> admission = ticket.requestScanAdmission(instance.targets());
        if (admission.state() == Future.State.SUCCESS) {
            startScan(instance, snapshot);
        } else {
            var _ = admission.whenCompleteAsync(
                    (_, error) -> runStage(error, () -> startScan(instance, snapshot)), scheduler);
        }
    }

    private void startScan(QueryTemplate.Instance instance, ClusterSnapshot snapshot) {
        ticket.recordAdmission();
        var gather = new CompletableFuture<GatherOperator>();
        RunningQuery running = engine.createResult(instance, snapshot, gather::complete);
        result = running;
        if (!running.tryStartOperators()) {
            complete(false);
            return;
        }
        var _ = gather.resultNow()
                .prefetchBatches()
                .thenAccept(isSmall -> runStage(
                        null, () -> complete(isSmall && template.hasQuickLocalSteps() && running.tryBufferRows())));
    }

    private void runStage(@Nullable Throwable error, Runnable stage) {
        if (completion.isDone()) {
            return;
        }
        try {
            if (error != null) {
                throw CinderException.from(error);
            }
            resources.getDeadline().getCpuMeter().measureWork(() -> {
                stage.run();
                return true;
            });
        } catch (RuntimeException | StackOverflowError thrown) {
            failure = CinderException.from(thrown);
            complete(true);
        }
    }

    private void complete(boolean isBuffered) {
        deadlineTimer.cancel();
        completion.complete(isBuffered);
    }
}
