package io.cinder.simulation.workload;

import io.cinder.core.error.CinderException;
import io.cinder.core.id.TableId;
import io.cinder.core.runtime.Futures;
import io.cinder.load.backup.RepositoryFiles;
import io.cinder.protocol.backup.BackupJobSpec;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.backup.CreateRepository;
import io.cinder.protocol.backup.ListBackupJobs;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.backup.SubmitBackup;
import io.cinder.protocol.backup.SubmitRestore;
import io.cinder.protocol.user.UserAccount;
import io.cinder.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/// Backs up and restores tables of the workload's database, with a repository of its own.
final class BackupClient {
    private static final Duration JOB_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final SimulatedCluster cluster;
    private final Repository repository;
    private final RepositoryFiles files;

    /// Runs the simulation until the repository exists.
    BackupClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        UUID id = cluster.createRequestId();
        repository = new Repository(id.toString(), "backups/" + id, Map.of(), id, false);
        files = new RepositoryFiles(cluster.getFileStore(), repository.location());
        var _ = accessFiles(() -> files.writeId(id));
        cluster.getSimulation().await(cluster.callLeader(new CreateRepository(id, repository)));
    }

    CompletableFuture<?> submitBackup(String snapshotName, TableId tableId) {
        return cluster.callLeader(
                new SubmitBackup(cluster.createRequestId(), createSpec(snapshotName), List.of(tableId)));
    }

    CompletableFuture<?> submitRestore(String snapshotName, String tableName) {
        SnapshotManifest manifest =
                accessFiles(() -> files.findManifest(snapshotName)).orElseThrow();
        SnapshotManifest.Table table =
                manifest.tables().getFirst().withDefinition(tableName, TableAdministrator.REPLICA_COUNT);
        return cluster.callLeader(new SubmitRestore(
                cluster.createRequestId(), createSpec(snapshotName), manifest.withTables(List.of(table))));
    }

    /// Completes when the last job of this client has ended.
    CompletableFuture<BackupJobStatus> awaitLastJob() {
        return cluster.callLeader(new ListBackupJobs())
                .thenApply(response -> response.jobs().reversed().stream()
                        .filter(job -> job.spec().repositoryName().equals(repository.name()))
                        .findFirst()
                        .orElseThrow())
                .thenCompose(job -> job.state() == BackupJobStatus.State.RUNNING
                        ? Futures.completeAfter(cluster.getClientScheduler(), POLL_INTERVAL)
                                .thenCompose(_ -> awaitLastJob())
                        : CompletableFuture.completedFuture(job));
    }

    private BackupJobSpec createSpec(String snapshotName) {
        return new BackupJobSpec(
                Workload.DATABASE, snapshotName, repository.name(), UserAccount.ROOT_NAME, JOB_TIMEOUT);
    }

    private static <T> T accessFiles(Supplier<T> access) {
        while (true) {
            try {
                return access.get();
            } catch (CinderException failure) {
                if (!failure.getCode().isRetryable()) {
                    throw failure;
                }
            }
        }
    }
}
