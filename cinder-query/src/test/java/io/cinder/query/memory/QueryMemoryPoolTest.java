package io.cinder.query.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import org.junit.jupiter.api.Test;

class QueryMemoryPoolTest {
    private final QueryMemoryPool pool = new QueryMemoryPool(MemoryPool.createRoot("query", 1_000), 900);

    @Test
    void refusalIsFinalOnlyWhileTheSameQueryHoldsTheMemory() {
        try (MemoryAccount ownScan = pool.openAccount("a scan", 1)) {
            ownScan.addBytes(600);
            assertThat(requestMemory(1).getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
            assertThat(requestMemory(2).getCode()).isEqualTo(ErrorCode.OVERLOADED);
        }
        pool.openAccount("a purge").addBytes(600);

        assertThat(requestMemory(1).getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(requestMemory(0).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    }

    private CinderException requestMemory(long queryId) {
        try (MemoryAccount account = pool.openAccount("a query", queryId)) {
            CinderException refusal = catchThrowableOfType(CinderException.class, () -> account.addBytes(600));
            assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED);
            return QueryMemoryPool.toFinalError(refusal);
        }
    }
}
