package io.cinder.coordinator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.protocol.backup.BackupJobSpec;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.backup.BackupTask;
import io.cinder.protocol.backup.CancelBackupJob;
import io.cinder.protocol.backup.CreateRepository;
import io.cinder.protocol.backup.ListBackupJobs;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.backup.SubmitBackup;
import io.cinder.protocol.backup.SubmitRestore;
import io.cinder.protocol.fileload.FileTask;
import io.cinder.protocol.fileload.FileTaskResult;
import io.cinder.protocol.membership.GetClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/// Backs up a table of a [LargeCluster], and restores it. The nodes complete each task without copying anything.
final class BackupPhases {
    private static final Duration TASK_DURATION = Duration.ofMillis(100);
    private static final int SLOT_COUNT = 2;
    private static final BackupJobSpec SPEC =
            new BackupJobSpec("restored", "monday", "nightly", "root", Duration.ofHours(1));

    private final LargeCluster cluster;
    private final LargeTable table;
    private SnapshotManifest manifest;

    BackupPhases(LargeCluster cluster, LargeTable table) {
        this.cluster = cluster;
        this.table = table;
    }

    void createRepository() {
        UUID id = cluster.createRequestId();
        cluster.call(new CreateRepository(id, new Repository("nightly", "file:///nightly", Map.of(), id, false)));
    }

    void backUpTable() {
        cluster.nodes.forEach(node -> node.setTaskRunner(SLOT_COUNT, TASK_DURATION, this::runTask));
        createRepository();
        submitBackup(List.of(table));
        cluster.advanceSeconds(1);
        cluster.startTerm();
        cluster.waitUntil(1, () -> readLastJob().state() == BackupJobStatus.State.FINISHED);
    }

    /// Cancels the restore once it has created its partitions and run tasks under two leaders.
    void restoreTable() {
        cluster.nodes.forEach(node -> node.setTaskRunner(SLOT_COUNT, Duration.ofSeconds(1), this::runTask));
        int replicaCount = countReplicas();
        cluster.call(new SubmitRestore(cluster.createRequestId(), SPEC, manifest));
        cluster.waitUntil(1, () -> readLastJob().progress().completedTaskCount() > 0);
        cluster.startTerm();
        cluster.advanceSeconds(1);
        cluster.call(new CancelBackupJob(readLastJob().id(), "Frees the replicas"));
        cluster.waitUntil(5, () -> countReplicas() <= replicaCount);
    }

    /// Cancels the backup once it has run tasks under two leaders.
    void startBackup(int expectedTabletCount) {
        cluster.nodes.forEach(node -> node.setTaskRunner(SLOT_COUNT, TASK_DURATION, this::runTask));
        submitBackup(List.of(table));
        cluster.advanceSeconds(1);
        cluster.startTerm();
        cluster.waitUntil(1, () -> readLastJob().progress().completedTaskCount() > 10_000);
        assertThat(readLastJob().progress().taskCount()).isGreaterThan(expectedTabletCount);
        cluster.call(new CancelBackupJob(readLastJob().id(), "The remaining tasks are alike"));
    }

    /// Runs a whole backup, and returns the number of tablets in its manifest.
    int finishBackup() {
        submitBackup(List.of(table));
        cluster.waitUntil(5, () -> readLastJob().state() == BackupJobStatus.State.FINISHED);
        return manifest.tables().getFirst().partitions().stream()
                .mapToInt(partition -> partition.page().indexes().cardinality())
                .sum();
    }

    void submitBackup(List<LargeTable> tables) {
        cluster.call(new SubmitBackup(
                cluster.createRequestId(),
                SPEC,
                tables.stream().map(each -> each.descriptor.id()).toList()));
    }

    private FileTaskResult runTask(FileTask task) {
        if (((FileTask.CopyFiles) task).task() instanceof BackupTask.WriteManifest write) {
            manifest = write.manifest();
        }
        return new FileTaskResult.FilesCopied(List.of("tablets/0123456789abcdef0123456789abcdef"), 1, 1, 1);
    }

    BackupJobStatus readLastJob() {
        return cluster.call(new ListBackupJobs()).jobs().getLast();
    }

    private int countReplicas() {
        return cluster.call(new GetClusterStatus()).nodes().stream()
                .mapToInt(GetClusterStatus.NodeStatus::replicaCount)
                .sum();
    }
}
