package io.cinder.protocol.backup;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;

/// Ends a backup or restore, unless it has ended.
@TypeId(875)
public record CancelBackupJob(long jobId, String reason) implements Command<Empty> {}
