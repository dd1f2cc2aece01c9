package io.cinder.load.push;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.core.runtime.Scheduler;
import io.cinder.load.Loader;
import io.cinder.load.admission.LoadMemory;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.protocol.twophase.Addressing;
import io.cinder.protocol.twophase.TransactionStatus;
import io.cinder.protocol.user.Privilege;
import io.cinder.protocol.user.UserAccount;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/// Runs a node's pushes. Create it on the event loop; any thread may then call it. Results complete on the event loop.
public final class PushService {
    private static final Logger LOG = LoggerFactory.getLogger(PushService.class);
    private static final int MAX_LOGGED_LENGTH = 2_000;

    /// A larger push takes no more processors at a time, and its upload may have stalled.
    private static final long MAX_COUNTED_BYTES = 32 << 20;

    private static final long UNDECLARED_BYTES = 1 << 20;

    private final Loader loader;
    private final Scheduler scheduler;
    private final AttemptTracker attemptTracker;
    private final PushMetrics metrics;
    private final AtomicLong runningBytes = new AtomicLong();
    private final UploadMeter uploads = new UploadMeter();
    private final LoadMemory.Account sessionBufferAccount;

    public PushService(Loader loader, PrometheusRegistry registry) {
        this.loader = loader;
        this.scheduler = loader.node().environment().scheduler();
        this.attemptTracker =
                new AttemptTracker(loader.node(), loader.config().push().probeTimeout());
        this.metrics = new PushMetrics(registry);
        this.sessionBufferAccount =
                loader.pipelines().getMemory().openAccount("the buffers of SQL transactions", _ -> {});
    }

    /// Creates the queue through which the caller supplies the body of one push.
    public InputQueue createBody(OptionalLong declaredBytes, Runnable onResume) {
        return new InputQueue(scheduler, declaredBytes, onResume);
    }

    /// The result never fails: an error is one of its outcomes.
    public CompletableFuture<PushReport> startPush(PushRequest request, InputQueue body) {
        return runPush(request, () -> new OnePhasePush(loader, attemptTracker, request, body));
    }

    /// Like [#startPush], but leaves its transaction prepared.
    ///
    /// @param isAbandoned whether the client has disconnected; it would never learn the ID, so the push aborts
    public CompletableFuture<PushReport> prepareRows(
            PushRequest request, InputQueue body, BooleanSupplier isAbandoned) {
        return runPush(
                request, () -> new TwoPhasePush(loader, request, body, null, List.of(), Addressing.ID, isAbandoned));
    }

    /// Like [#startPush], but adds the rows to a two-phase transaction. It fails if `target` is outdated. The
    /// caller has checked that `request` names its table.
    public CompletableFuture<PushReport> appendRows(
            PushRequest request, InputQueue body, TransactionStatus target, Addressing addressing) {
        return runPush(
                request, () -> new TwoPhasePush(loader, request, body, target, List.of(), addressing, () -> false));
    }

    /// Like [#appendRows], for a multi-table transaction, which the tables of `request` join.
    ///
    /// Clients send the loads of their tables at the same time, so a load without a sequence number waits for the
    /// others. It does so before its admission, because the running load may need its grant.
    public CompletableFuture<PushReport> appendTableRows(
            PushRequest request, InputQueue body, TransactionStatus target, Addressing addressing) {
        return Futures.callOnEventLoop(scheduler, () -> {
                    List<WriteTarget> tables = loader.transactions().resolveTargets(request.toTransactionRequest());
                    Function<TransactionStatus, TwoPhasePush> createPush =
                            status -> new TwoPhasePush(loader, request, body, status, tables, addressing, () -> false);
                    if (request.options().sequenceNumber() != null) {
                        return runOnEventLoop(request, createPush.apply(target));
                    }
                    return loader.transactions()
                            .getTwoPhaseTransactions()
                            .awaitWrite(
                                    target,
                                    addressing,
                                    tables,
                                    request.options().timeout())
                            .thenCompose(write -> runOnEventLoop(
                                    request,
                                    createPush.apply(write.earlierStatus()).adoptWrite(write)));
                })
                .exceptionally(thrown -> {
                    CinderException failure = CinderException.from(thrown);
                    recordRefusal(
                            request.databaseName(),
                            request.tableName(),
                            request.label().text(),
                            failure);
                    return PushReport.ofRefusal(failure);
                });
    }

    /// Creates a transaction that begins with its first write.
    public SessionTransaction createTransaction(SessionTransaction.Settings settings) {
        return new SessionTransaction(loader, metrics, sessionBufferAccount, settings);
    }

    /// Like [#startPush], but adds the rows to a transaction that has just joined `table`.
    public CompletableFuture<PushReport> insertRows(
            PushRequest request, InputQueue body, SessionTransaction transaction, TableDescriptor table) {
        return runPush(request, () -> transaction.createPush(request, body, table));
    }

    /// Returns how long a large push would now wait for admission and for the link. It runs on the event loop.
    public Duration getPushDelay() {
        return loader.pipelines().getAdmissionDelay().plus(uploads.getDelay(scheduler.getNanoTime()));
    }

    /// Returns about the size of the pushes that have no outcome yet.
    public long getRunningBytes() {
        return runningBytes.get();
    }

    /// Counts the rows of a two-phase transaction that this node has committed.
    public void recordCommit(LoadCounters counters) {
        metrics.recordCommit(counters);
    }

    /// Logs and counts a push that failed before it started.
    public void recordRefusal(String databaseName, String tableName, String label, CinderException error) {
        metrics.recordRefusal(error.getCode());
        // Wrong passwords have their own log line, whose rate is limited.
        if (error.getCode() != ErrorCode.AUTHENTICATION_FAILED) {
            logFailure(databaseName + "." + tableName, label, null, error);
        }
    }

    /// Directs `request` to `tableId`, if `account` may load that table under its current name.
    public CompletableFuture<PushRequest> redirectRequest(PushRequest request, TableId tableId, UserAccount account) {
        return loader.node()
                .metadata()
                .takeSnapshot(List.of(), loader.config().transaction().coordinatorTimeout())
                .thenApply(snapshot -> {
                    Catalog catalog = snapshot.catalog();
                    return catalog.findTable(tableId)
                            .filter(table -> account.hasPrivilege(
                                    Privilege.LOAD, catalog.getDatabaseName(table), table.getName()))
                            .map(table -> request.withTable(catalog.getDatabaseName(table), table))
                            .orElseThrow(() -> new CinderException(
                                    ErrorCode.TABLE_NOT_FOUND,
                                    "The table with tableId=%s was dropped, or has a name on which user '%s' lacks the LOAD privilege"
                                            .formatted(tableId, account.name())));
                });
    }

    public StreamLoadLabels getStreamLoadLabels() {
        return new StreamLoadLabels(loader);
    }

    private CompletableFuture<PushReport> runPush(PushRequest request, Supplier<Push> createPush) {
        return Futures.callOnEventLoop(scheduler, () -> runOnEventLoop(request, createPush.get()));
    }

    private CompletableFuture<PushReport> runOnEventLoop(PushRequest request, Push push) {
        metrics.recordStart();
        long sizeBytes = Math.min(push.getDeclaredBytes().orElse(UNDECLARED_BYTES), MAX_COUNTED_BYTES);
        runningBytes.addAndGet(sizeBytes);
        return push.start().thenApply(report -> {
            runningBytes.addAndGet(-sizeBytes);
            metrics.recordReport(report, push.pipeline.getWorkerTime());
            if (report.outcome() instanceof PushOutcome.Loaded) {
                push.recordFinalSteps(metrics);
            }
            // The input of a statement comes from its query, not from the link.
            if (request.source() == LoadSource.PUSH) {
                uploads.recordUpload(
                        report.counters().inputBytes(), report.timings().read(), scheduler.getNanoTime());
            }
            if (report.outcome() instanceof PushOutcome.Failed(CinderException error)) {
                logFailure(
                        request.databaseName() + "." + request.tableName(),
                        request.label().text(),
                        report.transactionId(),
                        error);
            }
            return report;
        });
    }

    private static void logFailure(
            String table, String label, @Nullable TransactionId transactionId, CinderException error) {
        // Refusals come in bursts, when the node has the least time to log them; a counter reports them.
        Level level = switch (error.getCode()) {
            case INTERNAL_ERROR -> Level.ERROR;
            case OVERLOADED -> Level.DEBUG;
            default -> Level.INFO;
        };
        LOG.atLevel(level)
                .setCause(level == Level.ERROR ? error : null)
                .log(
                        "Push failed: table={} label={} transactionId={} code={}: {}",
                        formatClientText(table),
                        formatClientText(label),
                        transactionId,
                        error.getCode(),
                        formatClientText(error.getLogMessage()));
    }

    /// The names of a refused request are unchecked.
    private static String formatClientText(String text) {
        return CharMatcher.javaIsoControl().replaceFrom(Ascii.truncate(text, MAX_LOGGED_LENGTH, "..."), ' ');
    }
}
