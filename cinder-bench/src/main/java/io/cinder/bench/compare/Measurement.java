package io.cinder.bench.compare;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/// The figures of one engine on one workload.
///
/// @param queryMs the median latency of each dashboard query; empty unless the workload is plain sales CSV
record Measurement(
        String workload,
        String engine,
        double mbPerCpuSecond,
        double loadP50Ms,
        double loadP99Ms,
        double storedToInputRatio,
        List<Double> queryMs) {
    static final List<String> HEADER =
            List.of("Workload", "Engine", "MB/CPU-s", "Load p50 ms", "Load p99 ms", "Stored/input", "Query ms");

    List<String> formatRow() {
        return List.of(
                workload,
                engine,
                formatFigure(mbPerCpuSecond),
                formatFigure(loadP50Ms),
                formatFigure(loadP99Ms),
                String.format(Locale.ROOT, "%.3f", storedToInputRatio),
                queryMs.stream().map(Measurement::formatFigure).collect(Collectors.joining(" ")));
    }

    static String formatFigure(double value) {
        return String.format(Locale.ROOT, "%.1f", value);
    }
}
