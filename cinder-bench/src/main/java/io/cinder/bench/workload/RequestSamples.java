package io.cinder.bench.workload;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// Statistics of a set of requests. A statistic of no requests is NaN.
public record RequestSamples(List<RequestSample> samples) {
    /// Selects the requests that were in progress at any time of the interval.
    public RequestSamples selectOverlapping(long startNanos, long endNanos) {
        return new RequestSamples(samples.stream()
                .filter(sample -> sample.endNanos() >= startNanos && sample.scheduledNanos() < endNanos)
                .toList());
    }

    /// Like [#selectOverlapping], with the preceding requests that make their count a multiple of `periodCount`. Each
    /// kind of request in a periodic mix then has the same share of every interval.
    public RequestSamples selectWholePeriods(long startNanos, long endNanos, int periodCount) {
        List<RequestSample> scheduled = samples.stream()
                .filter(sample -> sample.scheduledNanos() < endNanos)
                .sorted(Comparator.comparingLong(RequestSample::scheduledNanos))
                .toList();
        int minCount = (int) scheduled.stream()
                .dropWhile(sample -> sample.endNanos() < startNanos)
                .count();
        int firstIndex = Math.max(0, scheduled.size() - Math.ceilDiv(minCount, periodCount) * periodCount);
        return new RequestSamples(scheduled.subList(firstIndex, scheduled.size()));
    }

    /// Selects the requests that were answered in the interval.
    public RequestSamples selectEnded(long startNanos, long endNanos) {
        return new RequestSamples(samples.stream()
                .filter(sample -> sample.endNanos() >= startNanos && sample.endNanos() <= endNanos)
                .toList());
    }

    /// Selects the requests that became due in the interval.
    public RequestSamples selectScheduled(long startNanos, long endNanos) {
        return new RequestSamples(samples.stream()
                .filter(sample -> sample.scheduledNanos() >= startNanos && sample.scheduledNanos() < endNanos)
                .toList());
    }

    /// Selects the last attempt of each request that was retried.
    public RequestSamples selectFinalRetries() {
        return new RequestSamples(samples.stream()
                .filter(sample -> sample.failureCount() > 0)
                .map(sample -> new RequestSample(
                        sample.lastAttemptNanos(), sample.lastAttemptNanos(), sample.endNanos(), 0, sample.bodyBytes()))
                .toList());
    }

    public int getCount() {
        return samples.size();
    }

    public long getFailureCount() {
        return samples.stream().mapToLong(RequestSample::failureCount).sum();
    }

    public long countSlowerThan(Duration limit) {
        return samples.stream()
                .filter(sample -> sample.getLatencyMillis() > limit.toMillis())
                .count();
    }

    public double getMegabytes() {
        return samples.stream().mapToLong(RequestSample::bodyBytes).sum() / 1e6;
    }

    /// Returns the time from the first scheduled send to the last answer.
    public double getElapsedSeconds() {
        long startNanos =
                samples.stream().mapToLong(RequestSample::scheduledNanos).min().orElse(0);
        return samples.stream()
                .mapToDouble(sample -> (sample.endNanos() - startNanos) / 1e9)
                .max()
                .orElse(Double.NaN);
    }

    public double getRatePerSecond() {
        return getCount() / getElapsedSeconds();
    }

    /// Returns a nearest-rank percentile of the latency; 100 is the maximum.
    public double getPercentileMillis(int percentile) {
        double[] latencies = samples.stream()
                .mapToDouble(RequestSample::getLatencyMillis)
                .sorted()
                .toArray();
        return latencies.length == 0
                ? Double.NaN
                : latencies[(int) Math.ceilDiv((long) percentile * latencies.length, 100) - 1];
    }

    /// Returns the longest time between two consecutive answers.
    public double getLongestGapMillis() {
        long[] endNanos =
                samples.stream().mapToLong(RequestSample::endNanos).sorted().toArray();
        return IntStream.range(1, endNanos.length)
                .mapToDouble(index -> (endNanos[index] - endNanos[index - 1]) / 1e6)
                .max()
                .orElse(Double.NaN);
    }
}
