package io.cinder.protocol.ddl;

import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;
import java.util.UUID;

/// A command that is not idempotent by itself. A repeat of its `requestId` gets the first outcome.
public interface DdlCommand extends Command<Empty> {
    UUID requestId();
}
