package io.cinder.server.memory;

import com.google.common.base.Utf8;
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
public record TokenBudget(MemoryPool smallPool, MemoryPool largePool, MemoryPool listingReserve) {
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
        long sizeBytes = computeTokenBytes(sql);
        checkLimit("tokens", sizeBytes, computeMaxBytes(pool, sql));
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

    public ListingMemory openListingMemory() {
        return new ListingMemory(largePool, listingReserve);
    }

    /// Returns an empty reservation for the values that the running statement `sql` computes and keeps.
    public ValueReservation openValueReservation(String sql) {
        return new ValueReservation(
                largePool.openReservation("the computed values of a statement"),
                computeMaxBytes(largePool, sql) - computeTokenBytes(sql));
    }

    /// @param maxBytes what an idle node has left beside the statement's text and tokens
    public record ValueReservation(MemoryReservation memory, long maxBytes) {
        /// Charges values of `textBytes` like statement text, or throws `OVERLOADED` or `LIMIT_EXCEEDED`.
        public void setTextBytes(long textBytes) {
            long sizeBytes = StatementBudget.computeChargedBytes(textBytes);
            checkLimit("computed values", sizeBytes, maxBytes);
            memory.setSizeBytes(sizeBytes);
        }
    }

    private static long computeTokenBytes(String sql) {
        return BYTES_PER_TOKEN * Math.max(0, SqlTokenizer.countTokens(sql) - UNCOUNTED_TOKEN_COUNT);
    }

    /// The statement's own text is in a pool of the same share, so no retry can get that memory.
    private static long computeMaxBytes(MemoryPool pool, String sql) {
        long textBytes = StatementBudget.computeChargedBytes(Utf8.encodedLength(sql));
        return pool.getLimitBytes() - Math.max(0, textBytes - pool.getGuaranteedBytes());
    }

    private static void checkLimit(String subject, long sizeBytes, long maxBytes) {
        if (sizeBytes > Math.max(0, maxBytes)) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The %s of the statement need sizeBytes=%d, but this node has maxBytes=%d for them: split the statement"
                            .formatted(subject, sizeBytes, maxBytes));
        }
    }
}
