package io.cinder.server.backup;

import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.server.sql.ResultTable;
import java.util.Optional;

/// The results of `SHOW REPOSITORIES`, `SHOW SNAPSHOT`, `SHOW BACKUP` and `SHOW RESTORE`.
final class BackupListings {
    /// @param manifest absent if it cannot be read
    record Snapshot(String name, Optional<SnapshotManifest> manifest, String status) {}

    static final ResultTable<Repository> REPOSITORIES = new ResultTable<Repository>()
            .addText("RepoName", Repository::name)
            .addText("IsReadOnly", Repository::isReadOnly)
            .addText("Location", Repository::location)
            .addText("Type", repository -> repository.properties().isEmpty() ? "LOCAL" : "S3");

    static final ResultTable<Snapshot> SNAPSHOTS = new ResultTable<Snapshot>()
            .addText("Snapshot", Snapshot::name)
            .addTime(
                    "Timestamp",
                    snapshot -> snapshot.manifest()
                            .map(SnapshotManifest::epochMillis)
                            .orElse(null))
            .addText("Status", Snapshot::status)
            .addText(
                    "Database",
                    snapshot -> snapshot.manifest()
                            .map(SnapshotManifest::databaseName)
                            .orElse(null))
            .addText(
                    "Tables",
                    snapshot -> snapshot.manifest()
                            .map(manifest -> String.join(", ", manifest.getTableNames()))
                            .orElse(null));

    static final ResultTable<BackupJobStatus> JOBS = new ResultTable<BackupJobStatus>()
            .addNumber("JobId", BackupJobStatus::id)
            .addText("SnapshotName", job -> job.spec().snapshotName())
            .addText("DbName", job -> job.spec().databaseName())
            .addText("State", BackupListings::formatState)
            .addText("RepoName", job -> job.spec().repositoryName())
            .addText("Tables", job -> String.join(", ", job.tableNames()))
            .addNumber("Version", BackupJobStatus::snapshotIndex)
            .addText(
                    "Progress",
                    job -> job.progress().completedTaskCount() + "/"
                            + job.progress().taskCount())
            .addNumber("Rows", job -> job.progress().rowCount())
            .addNumber("TotalBytes", job -> job.progress().sizeBytes())
            .addNumber("CopiedBytes", job -> job.progress().copiedBytes())
            .addText("User", job -> job.spec().userName())
            .addTime("CreateTime", BackupJobStatus::createEpochMillis)
            .addTime("FinishedTime", BackupJobStatus::endEpochMillis)
            .addText("Status", job -> job.reason().isEmpty() ? "OK" : job.reason());

    private BackupListings() {}

    private static String formatState(BackupJobStatus job) {
        if (job.state() != BackupJobStatus.State.RUNNING) {
            return job.state().name();
        }
        return job.kind() == BackupJobStatus.Kind.BACKUP ? "UPLOADING" : "DOWNLOADING";
    }
}
