package io.cinder.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.cinder.protocol.backup.BackupJobSpec;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.backup.BackupLabel;
import io.cinder.protocol.backup.CancelBackupJob;
import io.cinder.protocol.backup.CreateRepository;
import io.cinder.protocol.backup.ListBackupJobs;
import io.cinder.protocol.backup.ReadBackupLabels;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.backup.RestoredTransactionIds;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.backup.SubmitBackup;
import io.cinder.protocol.backup.SubmitRestore;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.correction.RevertLoads;
import io.cinder.protocol.ddl.StagingTable;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.routine.RoutineLoadBackup;
import io.cinder.protocol.transaction.CommitTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// The nodes run no tasks here, so a backup stays running.
class BackupSnapshotTest {
    private final CoordinatorFixture cluster = new CoordinatorFixture(3);
    private final TableDescriptor table = cluster.createTable("sales", 1);

    @BeforeEach
    void createRepository() {
        UUID id = cluster.createRequestId();
        cluster.call(new CreateRepository(id, new Repository("nightly", "file:///nightly", Map.of(), id, false)));
    }

    @Test
    void servesEachLabelOfTheSnapshotOnceAndUnchanged() {
        List<CommitTransaction> loads = IntStream.range(0, 2_100)
                .mapToObj(index -> cluster.commitLoad(table, "batch-" + index, 0))
                .toList();
        revertLoad(loads.getFirst());
        cluster.call(createBackup());

        revertLoad(loads.getLast());
        cluster.commitLoad(table, "later", 0);
        cluster.group.electReloadedLeader();

        List<BackupLabel> labels = readLabels();
        assertThat(labels.stream().map(BackupLabel::transactionId).sorted().toList())
                .isEqualTo(Lists.transform(loads, load -> RestoredTransactionIds.mapId(load.transactionId())));
        assertThat(labels)
                .filteredOn(BackupLabel::dataRemoved)
                .map(BackupLabel::transactionId)
                .containsExactly(RestoredTransactionIds.mapId(loads.getFirst().transactionId()));
    }

    @Test
    void includesRowsAndLabelOfLaterCommitInTheSameLogEntry() {
        CommitTransaction load = cluster.prepareLoad(table, "batch", 0);

        cluster.group.getLeader().process().pause();
        var _ = cluster.client.call(createBackup(), CoordinatorFixture.TIMEOUT);
        cluster.simulation.runFor(Duration.ofMillis(10));
        CompletableFuture<CommitTransaction.Response> outcome = cluster.client.call(load, CoordinatorFixture.TIMEOUT);
        cluster.simulation.runFor(Duration.ofMillis(10));
        cluster.group.getLeader().process().resume();

        assertThat(cluster.simulation.await(outcome))
                .isEqualTo(new CommitTransaction.Committed(readJob().snapshotIndex()));
        assertThat(readLabels()).hasSize(1);
        assertThat(readJob().progress().taskCount())
                .as("a tablet, the labels, a page and the manifest")
                .isEqualTo(4);
    }

    @Test
    void keepsTableOfRunningRestoreThatHasTheNameOfAStagingTable() {
        String name = StagingTable.createName(cluster.createRequestId(), Duration.ZERO);
        var source = new SnapshotManifest.Table(
                table.id(), table.definition().withName(name), List.of(), new RoutineLoadBackup(List.of(), List.of()));
        var position = new CommittedPosition(new ClusterIdentity(cluster.createRequestId(), 0), 1, 1);
        cluster.call(new SubmitRestore(
                cluster.createRequestId(),
                createBackup().spec(),
                new SnapshotManifest(position, 0, "retail", List.of(source), List.of(), List.of("labels/0"))));

        cluster.advanceSeconds(15);

        assertThat(readJob().state()).isEqualTo(BackupJobStatus.State.RUNNING);
        cluster.call(new CancelBackupJob(readJob().id(), "Discards the table"));
        cluster.group.electReloadedLeader();
        assertThat(readJob().state()).isEqualTo(BackupJobStatus.State.CANCELLED);
    }

    private SubmitBackup createBackup() {

        return new SubmitBackup(
                cluster.createRequestId(),
                new BackupJobSpec("retail", "monday", "nightly", "root", Duration.ofHours(1)),
                List.of(table.id()));
    }

    private void revertLoad(CommitTransaction load) {
        cluster.call(new RevertLoads(
                cluster.createRequestId(),
                List.of(new RevertLoads.Load(table.id(), load.label(), load.transactionId()))));
    }

    private BackupJobStatus readJob() {
        return cluster.call(new ListBackupJobs()).jobs().getFirst();
    }

    private List<BackupLabel> readLabels() {
        List<BackupLabel> labels = new ArrayList<>();
        byte[] key = {};
        do {
            ReadBackupLabels.Page page =
                    cluster.call(new ReadBackupLabels(readJob().id(), key));
            labels.addAll(page.labels());
            key = page.nextKey();
        } while (key.length > 0);
        return labels;
    }
}
