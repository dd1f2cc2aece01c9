package io.cinder.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
    private final MemoryPool root = MemoryPool.createRoot("root", 100);
    private final MemoryPool loads = root.createChild("loads", 30, 70);
    private final MemoryPool queries = root.createChild("queries", 10, 80);
    private final MemoryReservation load = loads.openReservation("a load");
    private final MemoryReservation query = queries.openReservation("a query");

    @Test
    void grantsGuaranteeWhileAnotherPoolExceedsItsLimit() {
        query.forceAddBytes(500);

        assertThat(load.tryAddBytes(30)).isTrue();
        assertThat(load.tryAddBytes(1)).isFalse();
    }

    @Test
    void distinguishesOverloadFromRequestThatNeverFits() {
        query.addBytes(70);

        assertThatThrownBy(() -> load.addBytes(70))
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));
        assertThatThrownBy(() -> load.addBytes(71))
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
        query.close();
        assertThat(load.tryAddBytes(70)).isTrue();
    }

    @Test
    void evictsOnlyTheBorrowedCacheBytesThatARequestLacks() {
        MemoryPool cachePool = root.createChild("cache", 5, 100);
        MemoryReservation cache = cachePool.openReservation("entries");
        cachePool.setReclaimer(sizeBytes -> cache.addBytes(-sizeBytes));
        cache.addBytes(60);

        assertThat(query.tryAddBytes(66)).isFalse();
        assertThat(cache.getSizeBytes()).isEqualTo(60);
        assertThat(query.tryAddBytes(25)).isTrue();
        assertThat(cache.getSizeBytes()).isEqualTo(45);
        assertThat(cache.tryAddBytes(1)).isFalse();
    }

    @Test
    void refusesGuaranteesBeyondThatOfTheParent() {
        loads.createChild("first", 20, 70);

        assertThatThrownBy(() -> loads.createChild("second", 11, 70)).hasMessageContaining("unassignedBytes=10");
    }

    @Test
    void ignoresChargesAfterClose() {
        load.close();
        load.addBytes(10);

        assertThat(root.getUsedBytes()).isZero();
    }

    @Test
    void namesOwnerOfLeakedReservation() {
        var budget = new MemoryBudget(new MemoryPolicy(1 << 30));
        budget.getPool(MemoryShare.CHUNK_CACHE).openReservation("chunks").addBytes(1);
        MemoryReservation leaked =
                budget.getPool(MemoryShare.LOAD).createChild("input", 0, 10).openReservation("push 17");
        leaked.addBytes(7);

        assertThatThrownBy(budget::checkNoLeaks).hasMessageEndingWith("[pool=input owner=push 17 sizeBytes=7]");
        leaked.close();
        budget.checkNoLeaks();
    }

    @ParameterizedTest
    @ValueSource(longs = {112L << 20, 512L << 20, 64L << 30})
    void keepsAllSharesBelowTheHeapAndTheirGuaranteesAvailable(long heapBytes) {
        var policy = new MemoryPolicy(heapBytes);
        var budget = new MemoryBudget(policy);
        List<MemoryPool> pools =
                Arrays.stream(MemoryShare.values()).map(budget::getPool).toList();
        List<MemoryReservation> reservations =
                pools.stream().map(pool -> pool.openReservation("test")).toList();
        var random = new SplittableRandom(heapBytes);
        for (int step = 0; step < 2_000; step++) {
            MemoryReservation reservation = reservations.get(random.nextInt(reservations.size()));
            reservation.tryAddBytes(random.nextLong(-reservation.getSizeBytes(), heapBytes / 20));

            assertThat(pools.stream().mapToLong(MemoryPool::getUsedBytes).sum())
                    .isLessThanOrEqualTo(policy.getCapacityBytes())
                    .isLessThan(heapBytes);
            for (MemoryPool pool : pools) {
                assertThat(pool.getUsedBytes() + pool.getAvailableBytes())
                        .isBetween(pool.getGuaranteedBytes(), pool.getLimitBytes());
            }
        }
    }
}
