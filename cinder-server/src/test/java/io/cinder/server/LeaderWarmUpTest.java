package io.cinder.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.runtime.Environment;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
    /// The warm-up throws unless its push commits.
    @Test
    void commitsPushWithoutWritingToTheDisk() throws IOException {
        Environment environment = new Simulation(1).addProcess("coordinator").getEnvironment();

        LeaderWarmUp.runLeader(environment);

        assertThat(environment.disk().listDirectory("")).isEmpty();
        environment.memory().checkNoLeaks();
    }
}
