package io.cinder.coordinator.machine;

import io.cinder.core.error.ErrorCode;

/// The result of applying one command.
sealed interface CommandOutcome {
    record Applied(Object response) implements CommandOutcome {}

    /// The command changed nothing.
    record Refused(ErrorCode code, String message) implements CommandOutcome {}
}
