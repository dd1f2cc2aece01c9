package io.cinder.coordinator.machine;

import io.cinder.protocol.coordinator.Command;
import java.util.List;

/// A periodic decision of the leader. It reads the state and the heartbeats, and changes the state only by commands.
///
/// The next pass starts after the commands of the previous one have been applied or have failed.
@FunctionalInterface
public interface LeaderTask {
    /// Returns the commands to log now. A pass does bounded work, because it runs on the event loop.
    List<Command<?>> planCommands(long logTimeMillis);
}
