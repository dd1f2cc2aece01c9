package io.cinder.load.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PrepareWindowTest {
    private final Simulation simulation = new Simulation(1);
    private final PrepareWindow window =
            new PrepareWindow(simulation.addProcess("node").getEnvironment().scheduler());
    private final List<CompletableFuture<Boolean>> startedRounds = new ArrayList<>();

    @Test
    void startsOldestUncancelledRoundWhenSlotOfItsTableIsFreed() {
        List<CompletableFuture<Boolean>> running = Stream.generate(() -> submitRound(1))
                .limit(PrepareWindow.MAX_RUNNING_COUNT)
                .toList();
        assertThat(startedRounds).isEqualTo(running);
        startedRounds.clear();

        List<CompletableFuture<Boolean>> waiting =
                Stream.generate(() -> submitRound(1)).limit(4).toList();
        CompletableFuture<Boolean> otherTableRound = submitRound(2);
        waiting.getFirst().cancel(false);
        running.getFirst().complete(true);
        running.getLast().completeExceptionally(new CinderException(ErrorCode.NO_QUORUM, "No majority"));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(startedRounds).isEqualTo(List.of(otherTableRound, waiting.get(1), waiting.get(2)));
    }

    private CompletableFuture<Boolean> submitRound(long tableId) {
        var result = new CompletableFuture<Boolean>();
        window.runWhenAdmitted(new TableId(tableId), result, () -> startedRounds.add(result));
        return result;
    }
}
