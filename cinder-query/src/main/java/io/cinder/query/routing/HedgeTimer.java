package io.cinder.query.routing;

import com.google.common.collect.Comparators;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.HedgedAttempts;
import io.cinder.core.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// Decides when one scan sends hedges, and pays for them. Event loop.
///
/// A scan of many nodes always has some that answer late. It does not wait for a pause between those answers, and does
/// not compete with other scans for the [RetryBudget]: its own first requests pay for the hedges of its *stragglers*.
final class HedgeTimer {
    private static final int REFUSALS_PER_DELAY = 4;

    /// The share of the first requests that are stragglers once the others are answered.
    private static final double STRAGGLER_SHARE = 0.1;

    /// Stragglers get this fraction of the time of the others in addition, because their tablets may be larger.
    private static final double STRAGGLER_EXTRA_TIME = 0.25;

    private final Scheduler scheduler;
    private final HedgedAttempts<ScanAttempt> attempts;
    private final RetryBudget budget;
    private final Duration minDelay;
    private final Supplier<Map<NodeId, List<ScanTablet>>> planHedges;
    private final Consumer<Map<NodeId, List<ScanTablet>>> sendHedges;
    private long startNanos;
    private int ownTokenCount;
    private boolean hasStragglers;

    HedgeTimer(
            Scheduler scheduler,
            HedgedAttempts<ScanAttempt> attempts,
            RetryBudget budget,
            Duration minDelay,
            Supplier<Map<NodeId, List<ScanTablet>>> planHedges,
            Consumer<Map<NodeId, List<ScanTablet>>> sendHedges) {
        this.scheduler = scheduler;
        this.attempts = attempts;
        this.budget = budget;
        this.minDelay = minDelay;
        this.planHedges = planHedges;
        this.sendHedges = sendHedges;
    }

    void recordStart(int requestCount) {
        startNanos = scheduler.getNanoTime();
        ownTokenCount = (int) (STRAGGLER_SHARE * requestCount);
        budget.recordScan(requestCount, startNanos);
    }

    /// Returns whether only stragglers remain. Their hedges are then scheduled, and no answer may postpone those.
    boolean detectStragglers() {
        if (!hasStragglers && ownTokenCount > 0 && attempts.getPendingKeys().size() <= ownTokenCount) {
            hasStragglers = true;
            scheduleHedge(minDelay.plusNanos((long) (STRAGGLER_EXTRA_TIME * (scheduler.getNanoTime() - startNanos))));
        }
        return hasStragglers;
    }

    /// Replaces any hedge that was scheduled before.
    void scheduleHedge(Duration delay) {
        attempts.scheduleHedge(delay, () -> tryHedges(delay, 0));
    }

    private void tryHedges(Duration delay, int refusalCount) {
        Map<NodeId, List<ScanTablet>> assignments = planHedges.get();
        int ownCount = hasStragglers ? Math.min(ownTokenCount, assignments.size()) : 0;
        if (ownCount == assignments.size() || budget.tryTakeTokens(assignments.size() - ownCount, refusalCount)) {
            ownTokenCount -= ownCount;
            // This comes first, because sending can fail the scan, which cancels the timer.
            scheduleHedge(attempts.getPendingKeys().isEmpty() ? delay : delay.multipliedBy(2));
            sendHedges.accept(assignments);
        } else {
            // Under overload every delay is long. A fixed interval would then exempt every scan from the budget.
            Duration interval = Comparators.max(minDelay, delay.dividedBy(REFUSALS_PER_DELAY));
            attempts.scheduleHedge(interval, () -> tryHedges(delay, refusalCount + 1));
        }
    }
}
