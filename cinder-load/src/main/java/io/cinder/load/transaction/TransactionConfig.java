package io.cinder.load.transaction;

import java.time.Duration;

/// The limits and timeouts of load transactions.
///
/// @param coordinatorTimeout for one request; it spans several elections
/// @param quorumTimeout for one round of prepares; it spans the restart of a node
/// @param resendInterval how long a prepare that is still needed may go unanswered; far above the time of an fsync
/// @param retryDelay the pause after a failed request
/// @param maxPostQuorumBytes the limit of a [PostQuorumBudget]
/// @param maxNewPartitionCount stops a load whose partition column holds wrong values; five years of days fit
public record TransactionConfig(
        Duration coordinatorTimeout,
        Duration quorumTimeout,
        Duration resendInterval,
        Duration retryDelay,
        long maxPostQuorumBytes,
        int maxNewPartitionCount) {
    public static TransactionConfig forHeap(long heapBytes) {
        return new TransactionConfig(
                Duration.ofSeconds(15),
                Duration.ofSeconds(15),
                Duration.ofSeconds(1),
                Duration.ofMillis(100),
                heapBytes / 16,
                2_000);
    }
}
