package io.cinder.load.file;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/// The pauses between the attempts at one request to an object store. They end before a task's stall timeout.
public final class OutageRetries {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final long MAX_PAUSE_MILLIS = 2_000;

    private final long startNanos = System.nanoTime();
    private long pauseMillis = 20;

    /// Blocks until the next attempt is due, or throws `outage` if there is none.
    public void pauseOrThrow(SourceOutageException outage) throws IOException {
        if (System.nanoTime() - startNanos >= TIMEOUT.toNanos()) {
            throw outage;
        }
        try {
            Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw outage;
        }
        pauseMillis = Math.min(2 * pauseMillis, MAX_PAUSE_MILLIS);
    }
}
