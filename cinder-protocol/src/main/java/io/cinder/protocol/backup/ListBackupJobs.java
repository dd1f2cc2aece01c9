package io.cinder.protocol.backup;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;

/// Reads the running and the recent backups and restores, oldest first.
@TypeId(876)
public record ListBackupJobs() implements LinearizableRead<ListBackupJobs.Response> {
    public record Response(List<BackupJobStatus> jobs) {}
}
