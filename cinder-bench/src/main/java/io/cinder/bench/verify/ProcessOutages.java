package io.cinder.bench.verify;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// The `System.nanoTime` intervals from each injected fault until its victim accepts connections again. Thread-safe.
public final class ProcessOutages {
    private record Outage(String processName, long startNanos, long endNanos) {}

    private final Map<String, Long> openStartNanos = new HashMap<>();
    private final List<Outage> endedOutages = new ArrayList<>();

    synchronized void startOutage(String processName, long nowNanos) {
        openStartNanos.putIfAbsent(processName, nowNanos);
    }

    synchronized void endOutage(String processName, long nowNanos) {
        Long startNanos = openStartNanos.remove(processName);
        if (startNanos != null) {
            endedOutages.add(new Outage(processName, startNanos, nowNanos));
        }
    }

    /// Returns whether the process was down at any time of an interval that has ended.
    public synchronized boolean overlapsOutage(String processName, long startNanos, long endNanos) {
        return openStartNanos.getOrDefault(processName, Long.MAX_VALUE) <= endNanos
                || endedOutages.stream()
                        .anyMatch(outage -> outage.processName().equals(processName)
                                && outage.startNanos() <= endNanos
                                && startNanos <= outage.endNanos());
    }
}
