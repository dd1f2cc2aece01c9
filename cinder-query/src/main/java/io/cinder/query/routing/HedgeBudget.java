package io.cinder.query.routing;

/// A token bucket for hedges. When all nodes are slow, unlimited hedges would multiply the work that slows them. Event
/// loop.
///
/// A scan may borrow one token for each time that it was refused. Scarce tokens thus go to the slowest scans.
final class HedgeBudget {
    /// A paused node makes about 2% of the scans hedge, because it is then avoided for a while.
    private static final double TOKENS_PER_SCAN = 0.05;

    /// At a low query rate, each scan meets the paused node again.
    private static final double TOKENS_PER_SECOND = 1;

    /// The scans that start within one hedge delay at 800 queries a second.
    private static final double MAX_TOKEN_COUNT = 32;

    /// A scan then needs no token, so a stalled node never blocks it.
    private static final int MAX_REFUSAL_COUNT = 50;

    private double tokenCount = MAX_TOKEN_COUNT;
    private long refillNanos;

    HedgeBudget(long nowNanos) {
        refillNanos = nowNanos;
    }

    void recordScan(long nowNanos) {
        double elapsedSeconds = (nowNanos - refillNanos) / 1e9;
        tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + TOKENS_PER_SCAN + TOKENS_PER_SECOND * elapsedSeconds);
        refillNanos = nowNanos;
    }

    boolean tryTakeToken(int refusalCount) {
        if (refusalCount >= MAX_REFUSAL_COUNT) {
            return true;
        }
        if (tokenCount + refusalCount < 1) {
            return false;
        }
        tokenCount--;
        return true;
    }
}
