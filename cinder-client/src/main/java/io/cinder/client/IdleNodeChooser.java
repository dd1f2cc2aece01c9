package io.cinder.client;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/// Chooses the node for a large push, by asking several how many bytes of pushes they are working on.
///
/// Independent clients otherwise often meet on one node while others are idle, and a few large pushes take all
/// processors of a small one. Such a meeting lasts less than a heartbeat, so [NodeShares] cannot show it. A node that
/// does not answer is not chosen.
public final class IdleNodeChooser {
    /// A `GET` returns a JSON object with [#SIZE_FIELD].
    public static final String PATH = "/api/running_pushes";

    public static final String SIZE_FIELD = "sizeBytes";

    /// A smaller push takes hardly longer than the question.
    public static final long MIN_PUSH_BYTES = 1 << 20;

    /// If each node is busy half of the time, seven of eight pushes find an idle one.
    public static final int CANDIDATE_COUNT = 3;

    public static final Duration TIMEOUT = Duration.ofSeconds(1);

    /// A node that answers this much later than a busy one is no better choice.
    private static final Duration MAX_EXTRA_WAIT = Duration.ofMillis(20);

    /// @param sizeBytes empty after an error response, and `Long.MAX_VALUE` without any response
    private record Answer<T>(T node, OptionalLong sizeBytes) {}

    private IdleNodeChooser() {}

    /// Blocks until one of `candidates` is idle, or the least busy one is known. It returns the first candidate
    /// if none answers, or if one answers without a size.
    ///
    /// @param readSize fails if the node does not answer, and gives nothing for an error response, as from 0.3.0
    public static <T> T chooseNode(List<T> candidates, Function<T, CompletableFuture<OptionalLong>> readSize)
            throws InterruptedException {
        T chosen = candidates.getFirst();
        if (candidates.size() == 1) {
            return chosen;
        }
        BlockingQueue<Answer<T>> answers = new LinkedBlockingQueue<>();
        for (T node : candidates) {
            var _ = readSize.apply(node)
                    .exceptionally(_ -> OptionalLong.of(Long.MAX_VALUE))
                    .thenAccept(sizeBytes -> answers.add(new Answer<>(node, sizeBytes)));
        }
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        long minBytes = Long.MAX_VALUE;
        for (int count = 0; count < candidates.size() && minBytes > 0; count++) {
            Answer<T> answer = answers.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (answer == null) {
                break;
            }
            OptionalLong sizeBytes = answer.sizeBytes();
            if (sizeBytes.isEmpty()) {
                return candidates.getFirst();
            }
            if (sizeBytes.getAsLong() < minBytes) {
                if (minBytes == Long.MAX_VALUE) {
                    deadlineNanos = System.nanoTime() + MAX_EXTRA_WAIT.toNanos();
                }
                minBytes = sizeBytes.getAsLong();
                chosen = answer.node();
            }
        }
        return chosen;
    }
}
