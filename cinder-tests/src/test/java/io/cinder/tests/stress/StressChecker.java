package io.cinder.tests.stress;

import com.google.common.base.Ascii;
import io.cinder.tools.cluster.LocalCluster;
import io.cinder.tools.cluster.LocalProcess;
import io.cinder.tools.support.RawRequest;
import io.cinder.tools.support.RawResponse;
import io.cinder.tools.support.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/// Sends requests to one node, and collects the answers that break a promise of `docs/memory.md`. Thread-safe.
final class StressChecker {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(6);
    private static final int MAX_QUOTED_LENGTH = 600;

    private final LocalCluster cluster;
    private final Duration retryTimeout;
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();

    /// @param retryTimeout how long a request may get retryable errors
    StressChecker(LocalCluster cluster, Duration retryTimeout) {
        this.cluster = cluster;
        this.retryTimeout = retryTimeout;
    }

    /// Records a failure of `step` as a violation. After a process has ended, it would only be a consequence.
    void runStep(String description, Runnable step) {
        try {
            if (areAllRunning()) {
                step.run();
            }
        } catch (RuntimeException failure) {
            addViolation(description, failure.toString());
        }
    }

    /// Returns whether `request` has succeeded.
    boolean checkSuccess(String description, RawRequest request) {
        RawResponse response = sendWithRetries(request);
        if (!response.hasSucceeded()) {
            addViolation(description, response.body());
        }
        return response.hasSucceeded();
    }

    /// @param expectedRows as JSON without spaces and quotes
    void checkRows(String description, RawRequest request, String expectedRows) {
        RawResponse response = sendWithRetries(request);
        String rows = response.parseJson().path("rows").toString().replace("\"", "");
        if (!response.hasSucceeded() || !rows.equals(expectedRows)) {
            addViolation(description, "expected " + expectedRows + ", but got " + response.body());
        }
    }

    /// For a request that may need more memory than a node has, so that no retry would help.
    void checkSuccessOrLimit(String description, RawRequest request) {
        RawResponse response = sendWithRetries(request);
        if (!response.hasSucceeded() && !response.body().contains("LIMIT_EXCEEDED")) {
            addViolation(description, response.body());
        }
    }

    List<String> listViolations() {
        Stream<String> exits = cluster.getProcesses().stream()
                .filter(process -> !process.isRunning())
                .map(process -> process.getName() + " has ended: " + process.readLogTail());
        return Stream.concat(exits, violations.stream()).toList();
    }

    private RawResponse sendWithRetries(RawRequest request) {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        while (true) {
            RawResponse response = cluster.getNodes().getFirst().getHttpClient().sendRequest(request, REQUEST_TIMEOUT);
            if (!response.allowsRetry() || System.nanoTime() - deadlineNanos >= 0 || !areAllRunning()) {
                return response;
            }
            Waits.sleepFor(RETRY_DELAY);
        }
    }

    private boolean areAllRunning() {
        return cluster.getProcesses().stream().allMatch(LocalProcess::isRunning);
    }

    private void addViolation(String description, String detail) {
        violations.add(description + ": " + Ascii.truncate(detail, MAX_QUOTED_LENGTH, "..."));
    }
}
