package io.cinder.protocol.backup;

import java.time.Duration;

/// What `BACKUP SNAPSHOT` and `RESTORE SNAPSHOT` both state.
public record BackupJobSpec(
        String databaseName, String snapshotName, String repositoryName, String userName, Duration timeout) {}
