package io.cinder.simulation.cluster;

import com.google.common.base.Throwables;
import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Futures;
import io.cinder.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A coordinator or a node, whose services are built anew at each start of its process.
public abstract sealed class SimulatedServer permits SimulatedCoordinator, SimulatedNode {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedServer.class);
    private static final Duration SUPERVISOR_DELAY = Duration.ofMillis(500);

    private final SimulatedProcess process;

    SimulatedServer(SimulatedProcess process) {
        this.process = process;
    }

    public final SimulatedProcess getProcess() {
        return process;
    }

    /// Kills the process if it runs, and starts it on whatever its disk holds.
    public final void restart() {
        process.restart();
        process.getEnvironment().scheduler().execute(this::startServices);
    }

    public final void startIfStopped() {
        if (!process.isRunning()) {
            restart();
        }
    }

    @Override
    public final String toString() {
        return process.getName();
    }

    abstract void startServices();

    final void exitWhenTerminated(CompletableFuture<CinderException> termination) {
        Futures.addCallback(termination, process.getEnvironment().scheduler(), this::exitProcess, this::exitProcess);
    }

    /// Ends the process as a server does after a fatal error, and starts it again as a supervisor would.
    final void exitProcess(CinderException cause) {
        if (!cause.getCode().isRetryable() && !(Throwables.getRootCause(cause) instanceof IOException)) {
            throw new AssertionError(
                    "%s exited with code=%s: %s".formatted(this, cause.getCode(), cause.getMessage()), cause);
        }
        LOG.warn("{} exits: {}", this, cause.getMessage());
        process.restart();
        process.getEnvironment().scheduler().schedule(SUPERVISOR_DELAY, this::startServices);
    }
}
