package io.cinder.protocol.backup;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.rpc.Empty;
import java.util.List;

/// Adds labels to the tables of a running restore, and ignores those of the snapshot's other tables. Idempotent.
@TypeId(878)
public record RestoreLabels(long jobId, List<BackupLabel> labels) implements Command<Empty> {}
