package io.cinder.load.routine;

import com.google.common.base.Ascii;
import io.cinder.protocol.routine.RoutineLoadJob;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.transaction.LoadCounters;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/// The rows that this node's tasks load, and the state of the jobs that it monitors. Thread-safe.
final class RoutineLoadMetrics {
    record JobSample(String databaseName, RoutineLoadJob job, TopicOffsets offsets, Map<Integer, Long> lags) {}

    /// The steps of a batch with records, in order.
    enum Stage {
        FETCH,
        ENCODE,
        /// Until the previous batch has committed.
        QUEUE,
        BEGIN,
        WRITE,
        COMMIT
    }

    private final Map<Long, JobSample> samplesByJob = new ConcurrentHashMap<>();
    private final Counter rows;
    private final Counter inputBytes;
    private final Histogram stageDurations;

    RoutineLoadMetrics(PrometheusRegistry registry) {
        rows = Counter.builder()
                .name("cinder_routine_load_rows_total")
                .help("Rows in committed batches of routine loads")
                .labelNames("outcome")
                .withoutExemplars()
                .register(registry);
        inputBytes = Counter.builder()
                .name("cinder_routine_load_bytes_total")
                .help("Record values in committed batches of routine loads")
                .withoutExemplars()
                .register(registry);
        stageDurations = Histogram.builder()
                .name("cinder_routine_load_stage_seconds")
                .help("Time that batches of routine loads spend in each stage")
                .labelNames("stage")
                .classicOnly()
                .classicExponentialUpperBounds(0.004, 2, 12)
                .withoutExemplars()
                .register(registry);
        GaugeWithCallback.builder()
                .name("cinder_routine_load_paused")
                .help("1 if the routine load is paused")
                .labelNames("database", "routine_load")
                .callback(gauge -> samplesByJob
                        .values()
                        .forEach(sample -> gauge.call(
                                sample.job().state() == RoutineLoadJob.State.PAUSED ? 1 : 0,
                                sample.databaseName(),
                                sample.job().name())))
                .register(registry);
        registerPartitionGauge(
                registry,
                "cinder_routine_load_offset",
                "The next offset to load",
                sample -> sample.offsets().getOffsets());
        registerPartitionGauge(
                registry, "cinder_routine_load_lag", "Offsets that are in the log and not yet loaded", JobSample::lags);
    }

    void recordBatch(LoadCounters counters) {
        rows.labelValues("loaded").inc(counters.loadedRowCount());
        rows.labelValues("rejected").inc(counters.rejectedRowCount());
        rows.labelValues("unselected").inc(counters.unselectedRowCount());
        inputBytes.inc(counters.inputBytes());
    }

    void recordStage(Stage stage, long durationNanos) {
        stageDurations.labelValues(Ascii.toLowerCase(stage.name())).observe(durationNanos / 1e9);
    }

    void putJob(JobSample sample) {
        samplesByJob.put(sample.job().getId(), sample);
    }

    void removeJob(long jobId) {
        samplesByJob.remove(jobId);
    }

    private void registerPartitionGauge(
            PrometheusRegistry registry,
            String name,
            String help,
            Function<JobSample, Map<Integer, Long>> valuesByPartition) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("database", "routine_load", "partition")
                .callback(gauge -> samplesByJob
                        .values()
                        .forEach(sample -> valuesByPartition
                                .apply(sample)
                                .forEach((partition, value) -> gauge.call(
                                        value.doubleValue(),
                                        sample.databaseName(),
                                        sample.job().name(),
                                        partition.toString()))))
                .register(registry);
    }
}
