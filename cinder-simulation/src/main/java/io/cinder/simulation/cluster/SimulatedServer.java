package io.cinder.simulation.cluster;

import io.cinder.core.error.CinderException;
import io.cinder.testkit.SimulatedProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A coordinator or a node, whose services are built anew at each start of its process.
public abstract sealed class SimulatedServer permits SimulatedCoordinator, SimulatedNode {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedServer.class);

    private final SimulatedProcess process;
    private final Set<String> flippedPaths = new HashSet<>();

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

    public final void flipRandomBit() {
        process.getDisk().flipRandomBit(_ -> true).ifPresent(path -> {
            LOG.info("Flipped a bit of path={} on {}", path, this);
            flippedPaths.add(path);
        });
    }

    @Override
    public final String toString() {
        return process.getName();
    }

    abstract void startServices();

    /// Returns the two copies of the file that tells whose disk this is.
    abstract List<String> getIdentityPaths();

    /// Returns text that occurs only in the error for the loss of both copies.
    abstract String getLostIdentityMessage();

    /// Only the loss of both copies of its identity may end a process. Its operator then empties the disk, as told.
    final void exitProcess(CinderException cause) {
        if (!flippedPaths.containsAll(getIdentityPaths()) || !cause.getMessage().contains(getLostIdentityMessage())) {
            throw new AssertionError(
                    "%s exited with code=%s: %s".formatted(this, cause.getCode(), cause.getMessage()), cause);
        }
        LOG.warn("{} exits, and restarts with an empty disk: {}", this, cause.getMessage());
        process.getDisk().wipe();
        restart();
    }
}
