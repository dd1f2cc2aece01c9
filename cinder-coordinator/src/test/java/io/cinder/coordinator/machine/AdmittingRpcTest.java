package io.cinder.coordinator.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.rpc.Rpc;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.DeferredBegin;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.PushBatch;
import io.cinder.protocol.transaction.PushCommand;
import io.cinder.protocol.transaction.ReserveTransaction;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmittingRpcTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final ReserveTransaction RESERVATION = new ReserveTransaction(new BeginTransaction(
            new NodeIncarnation(new NodeId(1), 1),
            1,
            new TableId(1),
            new Label("batch"),
            "root",
            TIMEOUT,
            LoadSource.PUSH));
    private static final AbortTransaction COMMAND = new AbortTransaction(new TransactionId(1), "");

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess leader = simulation.addProcess("leader");
    private final Rpc client = simulation.addProcess("node").getRpc();
    private final CompletableFuture<Empty> commit = new CompletableFuture<>();

    AdmittingRpcTest() {
        var rpc = new AdmittingRpc(leader.getRpc());
        rpc.registerHandler(AbortTransaction.class, _ -> commit);
        rpc.registerHandler(
                PushBatch.class,
                batch -> CompletableFuture.completedFuture(new PushBatch.Response(
                        Collections.nCopies(batch.reservations().size(), new PushBatch.Begun()),
                        Collections.nCopies(batch.commands().size(), new PushBatch.Begun()))));
        rpc.registerHandler(
                ReserveTransaction.class,
                _ -> CompletableFuture.completedFuture(new ReserveTransaction.Response(
                        new BeginTransaction.Started(new TransactionId(1), List.of(1L), List.of()), true)));
    }

    @Test
    void refusesOnlyNewPushesWhileManyCommandsWait() {
        sendCommands(AdmittingRpc.MAX_PENDING_COMMAND_COUNT - 1);
        assertThat(simulation.await(callLeader(RESERVATION)).isDeferred()).isTrue();

        List<CompletableFuture<Empty>> lastCommands = sendCommands(2);
        assertRefused(RESERVATION, ErrorCode.OVERLOADED);

        commit.complete(Empty.INSTANCE);
        lastCommands.forEach(simulation::await);
        assertThat(simulation.await(callLeader(RESERVATION)).isDeferred()).isTrue();
    }

    @Test
    void removesReservationsFromBatchWhileManyCommandsWait() {
        List<PushCommand<?>> begins =
                List.of(new DeferredBegin(new TransactionId(1), new DatabaseId(1), List.of(1), RESERVATION.begin()));
        sendCommands(AdmittingRpc.MAX_PENDING_COMMAND_COUNT);

        assertRefused(new PushBatch(List.of(RESERVATION), List.of()), ErrorCode.OVERLOADED);
        assertThat(simulation.await(callLeader(new PushBatch(List.of(RESERVATION), begins))))
                .isEqualTo(new PushBatch.Response(List.of(), List.of(new PushBatch.Begun())));
    }

    @Test
    void appearsUnreachableWhileItsEventLoopHangs() {
        sendCommands(AdmittingRpc.MAX_PENDING_REQUEST_COUNT);

        assertRefused(COMMAND, ErrorCode.UNREACHABLE);
    }

    private List<CompletableFuture<Empty>> sendCommands(int count) {
        List<CompletableFuture<Empty>> responses =
                Stream.generate(() -> callLeader(COMMAND)).limit(count).toList();
        simulation.runFor(Duration.ofMillis(100));
        return responses;
    }

    private void assertRefused(Request<?> request, ErrorCode expectedCode) {
        assertThatThrownBy(() -> simulation.await(callLeader(request)))
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    }

    private <R> CompletableFuture<R> callLeader(Request<R> request) {
        return client.call(leader.getAddress(), request, TIMEOUT);
    }
}
