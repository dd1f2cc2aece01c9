package io.cinder.load.transaction;

import java.time.Duration;

/// The limits and timeouts of load transactions.
///
/// @param coordinatorTimeout for one request; it spans several elections
/// @param quorumTimeout for one round of prepares; it spans the restart of a node
/// @param resendInterval how long a prepare that is still needed may go unanswered; far above the time of an fsync
/// @param retryDelay the pause after a failed request
/// @param maxNewPartitionCount stops a load whose partition column holds wrong values; five years of days fit
public record TransactionConfig(
        Duration coordinatorTimeout,
        Duration quorumTimeout,
        Duration resendInterval,
        Duration retryDelay,
        int maxNewPartitionCount) {
    public static final TransactionConfig DEFAULT = new TransactionConfig(
            Duration.ofSeconds(15), Duration.ofSeconds(15), Duration.ofSeconds(1), Duration.ofMillis(100), 2_000);
}
