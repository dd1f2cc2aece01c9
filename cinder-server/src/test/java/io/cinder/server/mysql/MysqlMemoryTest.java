package io.cinder.server.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.ErrorCode;
import io.cinder.server.memory.StatementBudget;
import io.cinder.sql.statement.StatementTemplate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MysqlMemoryTest {
    private static final int STATEMENT_BYTES = StatementBudget.UNCOUNTED_BYTES + 100;

    private final StatementBudget budget = new StatementBudget(100);

    @Test
    void skipsPacketOverTheBudgetAndReadsTheNext() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var listener = new ServerSocket(0, 1, loopback);
                var clientSocket = new Socket(loopback, listener.getLocalPort());
                Socket serverSocket = listener.accept();
                StatementBudget.Reservation reservation = budget.openReservation()) {
            var client = new PacketChannel(clientSocket);
            for (int sizeBytes : List.of(STATEMENT_BYTES + 1, STATEMENT_BYTES)) {
                client.startPacket().writeByte(0).writeIntLE(sizeBytes).writeZero(sizeBytes - 5);
                client.endPacket();
            }
            client.flush();
            var server = new PacketChannel(serverSocket);
            assertOverloaded(() -> server.readPacket(Integer.MAX_VALUE, reservation::setSizeBytes));
            assertThat(server.getSkippedPrefix().getIntLE(1)).isEqualTo(STATEMENT_BYTES + 1);
            assertThat(server.readPacket(Integer.MAX_VALUE, reservation::setSizeBytes)
                            .readableBytes())
                    .isEqualTo(STATEMENT_BYTES);
        }
    }

    @Test
    void refusesPreparedStatementUntilAnotherConnectionReleasesTheBudget() {
        var template = new StatementTemplate("x".repeat(STATEMENT_BYTES));
        var first = new PreparedStatements(budget.openReservation());
        var second = new PreparedStatements(budget.openReservation());
        int statementId = first.addStatement(template);
        assertOverloaded(() -> second.addStatement(template));
        first.closeStatement(statementId);
        assertThat(second.addStatement(template)).isEqualTo(1);
        assertOverloaded(() -> first.addStatement(template));
        second.closeAllStatements();
        assertThat(first.addStatement(template)).isEqualTo(2);
    }

    private static void assertOverloaded(ThrowingCallable action) {
        assertThatThrownBy(action).hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    }
}
