package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.CoordinatorClient;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.coordinator.LogPositionTracker;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.BeginAndCommit;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LabelState;
import io.cinder.protocol.transaction.PushBatch;
import io.cinder.protocol.transaction.PushClient;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.cinder.protocol.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PushBatchTest {
    private static final Duration INTERVAL = Duration.ofMillis(20);

    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);
    private final CommitTransaction firstCommit = cluster.commitLoad(table, "first", 0);
    private final List<LeaderRequest<?>> sentRequests = new ArrayList<>();
    private UnaryOperator<PushBatch> admission = UnaryOperator.identity();

    @Test
    void givesEachRequestOfBatchItsOwnOutcome() {
        PushClient client = createPacedClient();
        BeginAndCommit original = reservePush("batch");
        BeginAndCommit retry = reservePush("batch");
        BeginAndCommit longPush = reservePush("long");
        var missingTable = new TableDescriptor(new TableId(999), table.databaseId(), table.definition());

        var originalOutcome = client.callLeader(original);
        var refused = client.callLeader(new ReserveTransaction(cluster.createBegin(missingTable, "other")));
        var retryOutcome = client.callLeader(retry);
        var duplicate = client.callLeader(new ReserveTransaction(cluster.createBegin(table, "first")));
        var begun = client.callLeader(longPush.begin());
        var fresh = client.callLeader(new ReserveTransaction(cluster.createBegin(table, "fresh")));
        cluster.simulation.await(begun);

        assertThat(sentRequests).singleElement().isInstanceOf(PushBatch.class);
        assertThat(originalOutcome.join()).isInstanceOf(CommitTransaction.Committed.class);
        assertThat(retryOutcome.join()).isInstanceOf(CommitTransaction.LabelCommitted.class);
        assertThat(getErrorCode(refused)).isEqualTo(ErrorCode.TABLE_NOT_FOUND);
        assertThat(duplicate.join().outcome()).isInstanceOf(BeginTransaction.LabelCommitted.class);
        assertThat(fresh.join().isDeferred()).isTrue();
        assertThat(cluster.readLabel(table, "long").state()).isEqualTo(LabelState.PREPARE);
    }

    @Test
    void commitsOnceWhenLeaderChangesDuringBatch() {
        PushClient client = createPacedClient();
        var commit = client.callLeader(reservePush("batch"));
        var reservation = client.callLeader(new ReserveTransaction(cluster.createBegin(table, "next")));
        cluster.simulation.runUntil(() -> !sentRequests.isEmpty());

        cluster.group.electReloadedLeader();

        assertThat(cluster.simulation.await(commit)).isInstanceOf(CommitTransaction.Committed.class);
        assertThat(reservation.join().isDeferred()).isTrue();
        assertThat(cluster.readVersions(table, 0)).containsExactly(2);
    }

    @Test
    void commitsRunningPushWhileLeaderRefusesNewOnes() {
        PushClient client = createPacedClient();
        admission = PushBatch::withoutReservations;
        var commit = client.callLeader(reservePush("batch"));
        var reservation = client.callLeader(new ReserveTransaction(cluster.createBegin(table, "next")));

        assertThat(cluster.simulation.await(commit)).isInstanceOf(CommitTransaction.Committed.class);
        assertThat(getErrorCode(reservation)).isEqualTo(ErrorCode.OVERLOADED);
    }

    @ParameterizedTest
    @CsvSource({"3000, 0", "20000, 100"})
    void asksForIntervalOnlyBeyondItsRateOfMessages(int pushesPerSecond, long expectedMicros) {
        BeginTransaction begin = cluster.createBegin(table, "batch");
        cluster.advanceSeconds(1);
        for (int millis = 0; millis < 600; millis++) {
            for (int index = 0; index < pushesPerSecond / 1_000; index++) {
                var _ = cluster.client.call(new ReserveTransaction(begin), CoordinatorFixture.TIMEOUT);
            }
            cluster.simulation.runFor(Duration.ofMillis(1));
        }

        assertThat(cluster.call(new ReserveTransaction(begin)).batchInterval().toNanos() / 1_000)
                .isBetween(expectedMicros * 95 / 100, expectedMicros * 105 / 100);
    }

    @Test
    void logsBackgroundBeginWithNextCommit() {
        BeginAndCommit longPush = reservePush("long");
        BeginAndCommit shortPush = reservePush("short");
        long startIndex = cluster.group.getLastIndex();

        var begun = cluster.client.call(longPush.begin().allowWaiting(), CoordinatorFixture.TIMEOUT);
        cluster.simulation.runFor(Duration.ofMillis(20));
        cluster.call(shortPush);
        cluster.simulation.await(begun);

        assertThat(cluster.group.getLastIndex()).isEqualTo(startIndex + 1);
    }

    @Test
    void logsBackgroundBeginOfIdleClusterSoon() {
        var begun = cluster.client.call(reservePush("long").begin().allowWaiting(), CoordinatorFixture.TIMEOUT);
        cluster.simulation.runFor(Duration.ofMillis(60));

        assertThat(begun).isCompleted();
    }

    @Test
    void logsNoWaitingCommandOfEarlierTerm() {
        BeginAndCommit push = reservePush("long");
        var begun = cluster.clientProcess
                .getRpc()
                .call(
                        cluster.group.getLeader().process().getAddress(),
                        push.begin().allowWaiting(),
                        CoordinatorFixture.TIMEOUT);
        cluster.simulation.runFor(Duration.ofMillis(20));

        cluster.group.electLeader(0);
        cluster.simulation.runUntil(begun::isDone);

        assertThat(getErrorCode(begun)).isEqualTo(ErrorCode.NOT_LEADER);
    }

    /// Returns a client whose requests wait for the next batch. Its first answer stands in for that of a busy leader.
    private PushClient createPacedClient() {
        var busy = new ReserveTransaction.Response(
                new BeginTransaction.Started(new TransactionId(1), List.of(1L), List.of()), true, INTERVAL);
        var coordinator = new CoordinatorClient() {
            @Override
            @SuppressWarnings("unchecked") // Each branch has the response of its request.
            public <R> CompletableFuture<R> call(LeaderRequest<R> request, Duration timeout) {
                sentRequests.add(request);
                return (CompletableFuture<R>)
                        (request instanceof PushBatch batch
                                ? cluster.client.call(admission.apply(batch), timeout)
                                : CompletableFuture.completedFuture(busy));
            }

            @Override
            public List<Address> getCoordinatorAddresses() {
                return cluster.client.getCoordinatorAddresses();
            }

            @Override
            public LogPositionTracker getPositionTracker() {
                return cluster.client.getPositionTracker();
            }
        };
        var client = new PushClient(
                cluster.clientProcess.getEnvironment().scheduler(), coordinator, CoordinatorFixture.TIMEOUT);
        var _ = client.callLeader(new ReserveTransaction(cluster.createBegin(table, "pacing")));
        sentRequests.clear();
        return client;
    }

    private BeginAndCommit reservePush(String label) {
        return cluster.reservePush(table, label, firstCommit);
    }

    private static ErrorCode getErrorCode(CompletableFuture<?> response) {
        return CinderException.from(response.exceptionNow()).getCode();
    }
}
