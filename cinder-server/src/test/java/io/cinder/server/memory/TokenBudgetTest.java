package io.cinder.server.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPolicy;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenBudgetTest {
    private final ClientMemory memory = ClientMemory.createIn(new MemoryBudget(new MemoryPolicy(128 << 20)));

    @Test
    void limitsListingsAndKeepsAReserveFromCursors() {
        assertRefusal(ErrorCode.LIMIT_EXCEEDED, () -> openListing(1L << 40));
        assertRefusal(ErrorCode.OVERLOADED, () -> IntStream.range(0, 128).forEach(_ -> openListing(1 << 20)));
        assertRefusal(
                ErrorCode.OVERLOADED,
                () -> IntStream.range(0, 128).forEach(_ -> openListing(20_000).leaveReserve()));

        openListing(100_000).close();
        openListing(StatementBudget.UNCOUNTED_BYTES).leaveReserve();
        assertRefusal(ErrorCode.OVERLOADED, () -> openListing(0).reserveRow(List.of("x".repeat(1 << 20))));
    }

    @Test
    void idleNodeRefusesOnlyWithPermanentError() {
        Set<ErrorCode> codes = EnumSet.noneOf(ErrorCode.class);
        int acceptedCount = 0;
        for (int textBytes = 1 << 20; textBytes < 7 << 20; textBytes += 1 << 18) {
            for (int tokenCount : new int[] {0, 50_000, 150_000}) {
                String sql = ",".repeat(tokenCount) + " ".repeat(textBytes);
                try (StatementBudget.Reservation text = memory.requests().openReservation()) {
                    text.setSizeBytes(sql.length());
                    memory.tokens().reserveTokens(sql).close();
                    acceptedCount++;
                } catch (CinderException refusal) {
                    codes.add(refusal.getCode());
                }
            }
        }

        assertThat(acceptedCount).isPositive();
        assertThat(codes).containsExactly(ErrorCode.LIMIT_EXCEEDED);
    }

    private ListingMemory openListing(long sizeBytes) {
        ListingMemory listing = memory.tokens().openListingMemory();
        listing.addBytes(sizeBytes);
        return listing;
    }

    private static void assertRefusal(ErrorCode expectedCode, Runnable request) {
        assertThatThrownBy(request::run)
                .isInstanceOfSatisfying(
                        CinderException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
    }
}
