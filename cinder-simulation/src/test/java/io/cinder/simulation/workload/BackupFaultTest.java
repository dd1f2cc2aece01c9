package io.cinder.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.file.SourceOutageException;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.backup.CancelBackupJob;
import io.cinder.protocol.backup.ListBackupJobs;
import io.cinder.protocol.standby.FenceSource;
import io.cinder.protocol.standby.ReadChanges;
import io.cinder.protocol.standby.SourcePosition;
import io.cinder.protocol.standby.StandbyCommand;
import io.cinder.simulation.cluster.SimulatedCluster;
import io.cinder.simulation.cluster.SimulatedCoordinator;
import io.cinder.simulation.cluster.SimulatedServer;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Injects faults in the middle of a job, which random fault schedules reach only rarely.
class BackupFaultTest {
    private final Simulation simulation = new Simulation(4);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation);
    private final TableAdministrator administrator = new TableAdministrator(cluster);
    private TableAdministrator.Table table;
    private BackupClient backups;

    @BeforeEach
    void startBackup() {
        cluster.start();
        simulation.await(administrator.createDatabase());
        var schema =
                new TableSchema(1, Payload.COLUMNS, List.of(1), List.of(1), 8, new Partitioning(2, PartitionUnit.DAY));
        table = new TableAdministrator.Table(
                simulation.await(administrator.createTable("sales", schema)).id(), true, new TableModel("sales"));
        for (int index = 0; index < 30; index++) {
            simulation.await(new RetryingPush(cluster, table.model(), new Payload(2L * index, 40)).start());
        }
        backups = new BackupClient(cluster);
        simulation.await(backups.submitBackup("monday", table.id()));
    }

    @Test
    void finishesBothJobsWhenNodeAndLeaderFail() {
        assertThat(failDuringJob().state()).isEqualTo(BackupJobStatus.State.FINISHED);
        cluster.getServers().forEach(SimulatedServer::startIfStopped);
        simulation.runFor(Duration.ofSeconds(10));
        simulation.await(backups.submitRestore("monday", "copy"));

        assertThat(failDuringJob().progress().rowCount()).isEqualTo(1_200);
        TableAdministrator.Table copy = simulation.await(administrator.adoptRestoredTable(table, "copy", _ -> true));
        assertThat(simulation.await(
                        copy.startRead(cluster, cluster.getNodes().getLast()).readThroughRouter()))
                .isEmpty();
    }

    @Test
    void continuesRestoreWhenFullDisksHaveSpaceAgain() {
        simulation.await(backups.awaitLastJob());
        cluster.getNodes()
                .forEach(node -> node.getProcess()
                        .getDisk()
                        .setCapacityBytes(node.getProcess().getDisk().getUsedBytes() / 10));
        simulation.runFor(Duration.ofSeconds(5));
        simulation.await(backups.submitRestore("monday", "copy"));
        simulation.runFor(Duration.ofMinutes(5));
        assertThat(simulation
                        .await(cluster.callLeader(new ListBackupJobs()))
                        .jobs()
                        .getLast()
                        .progress()
                        .rowCount())
                .isZero();
        cluster.getNodes().forEach(node -> node.getProcess().getDisk().setCapacityBytes(1L << 30));

        BackupJobStatus job = simulation.await(backups.awaitLastJob());
        assertThat(job.state()).as(job.reason()).isEqualTo(BackupJobStatus.State.FINISHED);
        assertThat(job.progress().rowCount()).isEqualTo(1_200);
    }

    @Test
    void removesReplicasOfCancelledRestore() {
        simulation.await(backups.awaitLastJob());
        long replicaCount = countReplicas();
        simulation.await(backups.submitRestore("monday", "copy"));

        simulation.await(
                cluster.callLeader(new CancelBackupJob(runUntilFirstRows().id(), "No longer needed")));

        assertThat(simulation.await(backups.awaitLastJob()).reason()).isEqualTo("No longer needed");
        assertThat(countReplicas()).isEqualTo(replicaCount);
    }

    @Test
    void cancelsRestoreWhoseDatabaseIsFencedMeanwhile() {
        simulation.await(backups.awaitLastJob());
        simulation.await(
                cluster.callLeader(new StandbyCommand.SetSource(cluster.createRequestId(), Workload.DATABASE, true)));
        SourcePosition seen = simulation
                .await(cluster.callLeader(new ReadChanges(Workload.DATABASE, null, List.of(), 1)))
                .source();
        simulation.await(backups.submitRestore("monday", "copy"));
        simulation.await(cluster.callLeader(new FenceSource(seen, cluster.createRequestId(), false)));
        assertThat(simulation.await(backups.awaitLastJob()).reason()).isEqualTo("The database has become read-only");
    }

    @Test
    void cancelsRestoreWhoseNameIsTakenMeanwhile() {
        simulation.await(backups.awaitLastJob());
        simulation.await(backups.submitRestore("monday", "copy"));

        simulation.await(administrator.createTable(
                "copy", new TableSchema(1, Payload.COLUMNS, List.of(1), List.of(1), 1, null)));

        assertThat(simulation.await(backups.awaitLastJob()).reason()).contains("already exists");
    }

    @Test
    void reusesNoCorruptFile() {
        simulation.await(backups.awaitLastJob());
        cluster.getFileStore().corruptFiles(uri -> uri.contains("/tablets/") && !uri.contains("/latest-"));

        simulation.await(backups.submitBackup("tuesday", table.id()));
        simulation.await(backups.awaitLastJob());
        simulation.await(backups.submitRestore("tuesday", "copy"));

        assertThat(simulation.await(backups.awaitLastJob()).state()).isEqualTo(BackupJobStatus.State.FINISHED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reusesNoUnreadableFile(boolean failsOnIndexes) {
        simulation.await(backups.awaitLastJob());
        cluster.getFileStore().setReadFault(file -> {
            if (file.uri().contains("/tablets/") && file.uri().contains("/latest-") == failsOnIndexes) {
                throw new IOException("Input/output error");
            }
        });

        simulation.await(backups.submitBackup("tuesday", table.id()));
        BackupJobStatus job = simulation.await(backups.awaitLastJob());

        assertThat(job.state()).isEqualTo(BackupJobStatus.State.FINISHED);
        assertThat(job.progress().copiedBytes()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reusesFilesAfterThrottledReads(boolean failsOnIndexes) {
        long fullBytes = simulation.await(backups.awaitLastJob()).progress().copiedBytes();
        cluster.getFileStore().setReadFault(file -> {
            if (file.uri().contains("/tablets/") && file.uri().contains("/latest-") == failsOnIndexes) {
                throw new SourceOutageException(new IOException("503 SlowDown"));
            }
        });
        simulation.await(backups.submitBackup("tuesday", table.id()));
        simulation.runFor(Duration.ofMinutes(1));
        cluster.getFileStore().setReadFault(_ -> {});

        BackupJobStatus job = simulation.await(backups.awaitLastJob());

        assertThat(job.state()).as(job.reason()).isEqualTo(BackupJobStatus.State.FINISHED);
        // The store also injects rare I/O errors, which replace a file.
        assertThat(job.progress().copiedBytes()).isLessThan(fullBytes / 4);
    }

    @Test
    void readsAReusedFileOnceOnEachReplicaWhileWritesFail() {
        simulation.await(backups.awaitLastJob());
        Multiset<String> readUris = HashMultiset.create();
        cluster.getFileStore().setReadFault(file -> readUris.add(file.uri()));
        cluster.getFileStore().setThrottlingWrites(true);
        simulation.await(backups.submitBackup("tuesday", table.id()));
        simulation.runFor(Duration.ofMinutes(2));
        cluster.getFileStore().setThrottlingWrites(false);

        assertThat(simulation.await(backups.awaitLastJob()).state()).isEqualTo(BackupJobStatus.State.FINISHED);
        assertThat(readUris.elementSet())
                .filteredOn(uri -> uri.contains("/tablets/") && !uri.contains("/latest-"))
                .isNotEmpty()
                .allSatisfy(uri ->
                        assertThat(readUris.count(uri)).isLessThanOrEqualTo(TableAdministrator.REPLICA_COUNT + 1));
    }

    private BackupJobStatus failDuringJob() {
        runUntilFirstRows();
        cluster.getNodes().getFirst().getProcess().failPower();
        cluster.getCoordinators().stream()
                .filter(SimulatedCoordinator::isLeader)
                .forEach(leader -> leader.getProcess().kill());
        return simulation.await(backups.awaitLastJob());
    }

    private BackupJobStatus runUntilFirstRows() {
        while (true) {
            BackupJobStatus job = simulation
                    .await(cluster.callLeader(new ListBackupJobs()))
                    .jobs()
                    .getLast();
            assertThat(job.state()).isEqualTo(BackupJobStatus.State.RUNNING);
            if (job.progress().rowCount() > 0) {
                return job;
            }
        }
    }

    private long countReplicas() {
        simulation.runFor(Duration.ofSeconds(5));
        return cluster.getNodes().stream()
                .mapToLong(node -> node.findServices()
                        .orElseThrow()
                        .storage()
                        .getStatistics()
                        .replicaCount())
                .sum();
    }
}
