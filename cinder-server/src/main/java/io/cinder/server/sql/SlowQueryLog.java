package io.cinder.server.sql;

import com.google.common.collect.EvictingQueue;
import io.cinder.sql.statement.TokenCursor;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Logs the statements that take long, whether they succeed or fail, and keeps the newest for `SHOW SLOW QUERIES`.
/// Thread-safe.
public final class SlowQueryLog {
    private static final Logger LOG = LoggerFactory.getLogger(SlowQueryLog.class);
    private static final int MAX_ENTRY_COUNT = 100;

    private final Duration threshold;
    private final Queue<SessionStatus> entries = EvictingQueue.create(MAX_ENTRY_COUNT);

    public SlowQueryLog(Duration threshold) {
        this.threshold = threshold;
    }

    /// Call this while the statement of `tokens` is still the running one of `session`.
    void recordStatement(Session session, Supplier<TokenCursor> tokens, String outcome) {
        if (session.getStateDuration().compareTo(threshold) < 0) {
            return;
        }
        SessionStatus entry = SessionStatus.of(session, StatementExcerpts.formatEndedStatement(tokens.get()));
        LOG.info(
                "Slow query: durationMillis={} cpuMillis={} outcome={} sessionId={} user={} client={} sql={}",
                entry.duration().toMillis(),
                TimeUnit.NANOSECONDS.toMillis(entry.usage().cpuNanos()),
                outcome,
                entry.sessionId(),
                entry.userName(),
                entry.clientAddress(),
                entry.sql());
        synchronized (this) {
            entries.add(entry);
        }
    }

    synchronized List<SessionStatus> listEntries() {
        return List.copyOf(entries);
    }
}
