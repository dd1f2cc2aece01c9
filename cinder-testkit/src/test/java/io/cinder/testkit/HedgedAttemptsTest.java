package io.cinder.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.HedgedAttempts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HedgedAttemptsTest {
    private final Simulation simulation = new Simulation(1);
    private final HedgedAttempts<String> attempts =
            new HedgedAttempts<>(simulation.addProcess("node").getEnvironment().scheduler());
    private final List<String> events = new ArrayList<>();

    @Test
    void ignoresLateAnswerOfDiscardedAttemptWithTheSameKey() {
        CompletableFuture<String> discarded = startAttempt("peer");
        attempts.discardAll();
        CompletableFuture<String> current = startAttempt("peer");

        discarded.complete("old");
        assertThat(attempts.getPendingKeys()).containsExactly("peer");
        current.complete("new");

        assertThat(events).containsExactly("new");
        assertThat(attempts.getPendingKeys()).isEmpty();
    }

    @Test
    void runsOnlyTheLatestHedgeAndNoneAfterDiscarding() {
        attempts.scheduleHedge(Duration.ofSeconds(1), () -> events.add("replaced"));
        attempts.scheduleHedge(Duration.ofSeconds(2), () -> events.add("latest"));
        simulation.runFor(Duration.ofSeconds(3));
        attempts.scheduleHedge(Duration.ofSeconds(1), () -> events.add("discarded"));
        attempts.discardAll();
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(events).containsExactly("latest");
    }

    private CompletableFuture<String> startAttempt(String key) {
        var response = new CompletableFuture<String>();
        attempts.startAttempt(key, () -> response, events::add, failure -> events.add(failure.getMessage()));
        return response;
    }
}
