package io.cinder.protocol.backup;

import java.time.Duration;

/// What `BACKUP SNAPSHOT` and `RESTORE SNAPSHOT` both state.
///
/// @param dropCount for a backup, the number of `DROP SNAPSHOT`s that its repository has had
public record BackupJobSpec(
        String databaseName,
        String snapshotName,
        String repositoryName,
        String userName,
        Duration timeout,
        long dropCount) {
    public BackupJobSpec(
            String databaseName, String snapshotName, String repositoryName, String userName, Duration timeout) {
        this(databaseName, snapshotName, repositoryName, userName, timeout, 0);
    }

    public BackupJobSpec withDropCount(long newDropCount) {
        return new BackupJobSpec(databaseName, snapshotName, repositoryName, userName, timeout, newDropCount);
    }
}
