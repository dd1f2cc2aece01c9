package io.cinder.load.push;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.transaction.LoadCounters;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.time.Duration;

/// The Prometheus metrics of a node's pushes.
final class PushMetrics {
    private final Gauge runningPushes;
    private final Counter pushes;
    private final Counter loadedRows;
    private final Counter rejectedRows;
    private final Counter loadedBytes;
    private final Counter abandonedTransactions;
    private final Counter workerSeconds;
    private final Counter wastedWorkerSeconds;
    private final Histogram duration;
    private final Histogram finalStepTimes;

    PushMetrics(PrometheusRegistry registry) {
        runningPushes = Gauge.builder()
                .name("cinder_pushes_running")
                .help("Pushes that have no outcome yet")
                .withoutExemplars()
                .register(registry);
        pushes = Counter.builder()
                .name("cinder_pushes_total")
                .help("Pushes by outcome: LOADED, DUPLICATE, PREPARED or an error code")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        // Prometheus sees an increase only in a series that already exists, and the first conflict must alert.
        pushes.initLabelValues(ErrorCode.LABEL_CONFLICT.name());
        loadedRows = registerCounter(registry, "cinder_push_loaded_rows_total", "Rows of committed pushes");
        rejectedRows = registerCounter(registry, "cinder_push_rejected_rows_total", "Invalid rows of all pushes");
        abandonedTransactions = registerCounter(
                registry,
                "cinder_sql_abandoned_transactions_total",
                "SQL transactions whose writes were discarded because their session ended without COMMIT or ROLLBACK");
        loadedBytes =
                registerCounter(registry, "cinder_push_loaded_bytes_total", "Decompressed input of committed pushes");
        workerSeconds = registerCounter(
                registry, "cinder_push_worker_seconds_total", "Time to hash, parse and encode all pushes");
        wastedWorkerSeconds = registerCounter(
                registry,
                "cinder_push_wasted_worker_seconds_total",
                "The part of that time for duplicate and failed pushes");
        duration = Histogram.builder()
                .name("cinder_push_duration_seconds")
                .help("Time from the request to the visibility of committed pushes")
                .classicOnly()
                .classicExponentialUpperBounds(0.001, 2, 17)
                .withoutExemplars()
                .register(registry);
        finalStepTimes = Histogram.builder()
                .name("cinder_push_final_step_seconds")
                .help("Time after a committed push's last byte has arrived, by step: encode, replicate, commit or all")
                .labelNames("step")
                .classicOnly()
                .classicExponentialUpperBounds(0.002, 2, 12)
                .withoutExemplars()
                .register(registry);
    }

    /// Any thread may call this.
    void recordRefusal(ErrorCode code) {
        pushes.labelValues(code.name()).inc();
    }

    void recordAbandonedTransaction() {
        abandonedTransactions.inc();
    }

    void recordStart() {
        runningPushes.inc();
    }

    void recordReport(PushReport report, Duration workerTime) {
        runningPushes.dec();
        rejectedRows.inc(report.counters().rejectedRowCount());
        workerSeconds.inc(Unit.nanosToSeconds(workerTime.toNanos()));
        if (!(report.outcome() instanceof PushOutcome.Loaded || report.outcome() instanceof PushOutcome.Pending)) {
            wastedWorkerSeconds.inc(Unit.nanosToSeconds(workerTime.toNanos()));
        }
        switch (report.outcome()) {
            case PushOutcome.Loaded _ -> {
                pushes.labelValues("LOADED").inc();
                recordCommit(report.counters());
                duration.observe(Unit.nanosToSeconds(report.timings().getTotal().toNanos()));
            }
            case PushOutcome.Duplicate _ -> pushes.labelValues("DUPLICATE").inc();
            case PushOutcome.Pending _ -> pushes.labelValues("PREPARED").inc();
            case PushOutcome.LabelInUse inUse ->
                pushes.labelValues(inUse.getErrorCode().name()).inc();
            case PushOutcome.Failed(CinderException error) ->
                pushes.labelValues(error.getCode().name()).inc();
        }
    }

    void recordFinalSteps(Duration encodeTime, Duration replicateTime, Duration commitTime) {
        recordFinalStep("encode", encodeTime);
        recordFinalStep("replicate", replicateTime);
        recordFinalStep("commit", commitTime);
        recordFinalStep("all", encodeTime.plus(replicateTime).plus(commitTime));
    }

    private void recordFinalStep(String step, Duration time) {
        finalStepTimes.labelValues(step).observe(Unit.nanosToSeconds(time.toNanos()));
    }

    void recordCommit(LoadCounters counters) {
        loadedRows.inc(counters.loadedRowCount());
        loadedBytes.inc(counters.inputBytes());
    }

    private static Counter registerCounter(PrometheusRegistry registry, String name, String help) {
        return Counter.builder().name(name).help(help).withoutExemplars().register(registry);
    }
}
