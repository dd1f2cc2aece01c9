package io.cinder.bench.history;

/// When an operation ran, in nanoseconds since the start of the history.
public record Interval(long startNanos, long endNanos) {
    boolean precedes(Interval other) {
        return endNanos < other.startNanos;
    }

    boolean contains(Interval other) {
        return startNanos <= other.startNanos && other.endNanos <= endNanos;
    }
}
