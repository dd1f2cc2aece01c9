package io.cinder.query.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.LogPositionTracker;
import io.cinder.protocol.correction.ReadDeletes;
import io.cinder.protocol.metadata.DeleteRange;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.protocol.transport.Address;
import io.cinder.query.plan.RowPredicates;
import io.cinder.sql.expression.Expression;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeleteCacheTest implements CoordinatorClient {
    private static final RowPredicate ALL_ROWS = RowPredicates.encodeCondition(Expression.Constant.TRUE, List.of());

    private final Simulation simulation = new Simulation(1);
    private final Environment environment = simulation.addProcess("node").getEnvironment();
    private final DeleteCache cache = new DeleteCache(environment, this);
    private long firstStoredNumber = 1;
    private long logIndex = 100;
    private int sentDeleteCount;

    @Test
    void readsEachDeleteOnceForConcurrentAndEarlierSnapshots() {
        List<CompletableFuture<RemovalList>> loads =
                List.of(startLoad(1, 5, 0), startLoad(1, 7, 0), startLoad(1, 2, 0));

        assertThat(loads)
                .map(load -> listNumbers(simulation.await(load)))
                .containsExactly(List.of(1L, 2L, 3L, 4L, 5L), List.of(1L, 2L, 3L, 4L, 5L, 6L, 7L), List.of(1L, 2L));
        assertThat(sentDeleteCount).isEqualTo(7);
    }

    @Test
    void servesSnapshotFromBeforeReleaseOnlyWithItsReleasedDeletes() {
        loadNumbers(1, 3, 0);
        firstStoredNumber = 3;

        assertThat(loadNumbers(3, 4, 0)).containsExactly(3L, 4L);
        assertThat(sentDeleteCount).isEqualTo(4);
        assertThat(loadNumbers(1, 3, 0)).containsExactly(1L, 2L, 3L);
        assertThatThrownBy(() -> loadNumbers(1, 4, 0)).hasMessageContaining("has released a DELETE");
        assertThat(loadNumbers(3, 5, 0)).containsExactly(3L, 4L, 5L);
    }

    @Test
    void readsAgainAfterRecoveryHasExcludedTablets() {
        loadNumbers(1, 2, 0);
        logIndex = 200;

        loadNumbers(1, 2, 150);
        loadNumbers(1, 2, 150);

        assertThat(sentDeleteCount).isEqualTo(4);
    }

    @Test
    void releasesMemoryOfIdleTable() {
        loadNumbers(1, 2, 0);
        assertThat(environment.memory().getPool(MemoryShare.CHUNK_CACHE).getUsedBytes())
                .isPositive();

        simulation.runFor(Duration.ofHours(3));

        assertThat(environment.memory().getPool(MemoryShare.CHUNK_CACHE).getUsedBytes())
                .isZero();
        assertThat(loadNumbers(1, 2, 0)).containsExactly(1L, 2L);
    }

    private List<Long> loadNumbers(long firstNumber, long lastNumber, long minReadIndex) {
        return listNumbers(simulation.await(startLoad(firstNumber, lastNumber, minReadIndex)));
    }

    private CompletableFuture<RemovalList> startLoad(long firstNumber, long lastNumber, long minReadIndex) {
        var range = new DeleteRange(new TableId(1), firstNumber, lastNumber, minReadIndex);
        return Futures.callOnEventLoop(
                environment.scheduler(),
                () -> cache.loadDeletes(List.of(RowRemoval.ofDeletes(range)), environment.scheduler()));
    }

    private static List<Long> listNumbers(RemovalList deletes) {
        return deletes.removals().subList(0, deletes.size()).stream()
                .map(removal -> removal.scope().transactions().bounds()[0])
                .toList();
    }

    /// Answers with pages of two deletes, each of which affects the transaction with its sequence number.
    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> call(LeaderRequest<R> request, Duration timeout) {
        var read = (ReadDeletes) request;
        List<ReadDeletes.Delete> deletes = LongStream.rangeClosed(
                        Math.max(firstStoredNumber, read.afterNumber() + 1),
                        read.range().lastNumber())
                .limit(read.range().firstNumber() == firstStoredNumber ? 2 : 0)
                .mapToObj(number -> new ReadDeletes.Delete(
                        number, new RowRemoval(TransactionSet.of(List.of(new TransactionId(number))), ALL_ROWS)))
                .toList();
        sentDeleteCount += deletes.size();
        return Futures.completeAfter(environment.scheduler(), Duration.ofMillis(1))
                .thenApply(_ -> (R) new ReadDeletes.Page(logIndex, deletes));
    }

    @Override
    public List<Address> getCoordinatorAddresses() {
        throw new UnsupportedOperationException();
    }

    @Override
    public LogPositionTracker getPositionTracker() {
        throw new UnsupportedOperationException();
    }
}
