package io.cinder.server.memory;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.sql.statement.SqlTokenizer;
import java.time.Duration;

/// Makes complete statements wait until their tokens and syntax trees fit. Thread-safe.
///
/// @param smallPool for statements of the size of dashboard queries, which thus never wait for large ones
public record TokenBudget(MemoryPool smallPool, MemoryPool largePool) {
    /// A token takes about 80 bytes, and a query or a syntax tree holds it a second time.
    private static final long BYTES_PER_TOKEN = 160;

    /// Covered by the connection's memory, so that `KILL` and `SHOW PROCESSLIST` never wait.
    private static final int UNCOUNTED_TOKEN_COUNT = 16;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /// Throws `OVERLOADED` instead of waiting, for a request that has no timeout.
    public MemoryReservation reserveTokens(String sql) {
        return reserveTokens(sql, () -> {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "Running statements hold the memory to parse a statement of length=%d".formatted(sql.length()));
        });
    }

    /// Blocks while other statements hold the memory, and throws `OVERLOADED` if something else does.
    ///
    /// @param checkActive throws to end the wait
    public MemoryReservation reserveTokens(String sql, Runnable checkActive) {
        MemoryPool pool = sql.length() > StatementBudget.UNCOUNTED_BYTES ? largePool : smallPool;
        long sizeBytes = BYTES_PER_TOKEN * Math.max(0, SqlTokenizer.countTokens(sql) - UNCOUNTED_TOKEN_COUNT);
        MemoryReservation reservation = pool.openReservation("the tokens of a statement");
        while (pool.getUsedBytes() > 0) {
            if (reservation.tryAddBytes(sizeBytes)) {
                return reservation;
            }
            checkActive.run();
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        reservation.addBytes(sizeBytes);
        return reservation;
    }
}
