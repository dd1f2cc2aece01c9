package io.cinder.coordinator.backup;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.ddl.CatalogLimits;
import io.cinder.coordinator.label.LabelBackups;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.machine.StateStore;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.coordinator.routine.RoutineLoadJobs;
import io.cinder.coordinator.transaction.TransactionCommitter;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.backup.BackupJobSpec;
import io.cinder.protocol.backup.BackupJobStatus;
import io.cinder.protocol.backup.BackupJobStatus.Kind;
import io.cinder.protocol.backup.BackupLabel;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.backup.RestoreLabels;
import io.cinder.protocol.backup.SnapshotManifest;
import io.cinder.protocol.backup.SubmitRestore;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.ddl.LabelChoice;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.Stripes;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/// Applies the commands of a restore. It fills staged tables, which no statement can name, and its last command moves
/// them all into their database. Confined to the event loop.
public record RestoreCommands(
        StateStore store,
        CatalogState catalog,
        TabletDirectory tablets,
        PartitionAllocator allocator,
        LabelBackups labels,
        RoutineLoadJobs routineLoads,
        BackupJobs jobs) {
    /// Keeps a command within a few milliseconds.
    private static final int TARGET_TABLETS_PER_COMMAND = 1_000;

    /// Creates the next ones that are missing.
    @TypeId(882)
    record CreateRestoredPartitions(long jobId) implements Command<Empty> {}

    @TypeId(883)
    record CommitRestore(long jobId) implements Command<Empty> {}

    public void registerHandlers(HandlerRegistry handlers, TransactionCommitter committer) {
        handlers.addDdlCommand(SubmitRestore.class, this::submitRestore);
        handlers.addCommand(RestoreLabels.class, this::restoreLabels);
        handlers.addInternalCommand(
                CreateRestoredPartitions.class,
                command -> createPartitions(jobs.getJob(command.jobId()).getDefinition()));
        handlers.addInternalCommand(CommitRestore.class, command -> commitRestore(jobs.getJob(command.jobId())));
        committer.addCondition((_, commit) -> findRepeatedRestore(commit));
    }

    private void submitRestore(SubmitRestore command) {
        Repository repository = jobs.checkSubmission(command.spec());
        checkDestination(command.spec(), command.manifest());
        checkNotRunning(command);
        checkLabelChoice(command.spec(), command.manifest(), command.labels());
        List<SnapshotManifest.Table> sources = command.manifest().tables();
        sources.forEach(source ->
                allocator.checkCapacity(source.definition(), source.partitions().size()));
        List<TableId> tableIds = sources.stream()
                .map(source -> catalog.addTable(CatalogState.STAGING_DATABASE_ID, source.definition())
                        .getId())
                .toList();
        jobs.putJob(new BackupJob.Definition(
                jobs.allocateJobId(),
                Kind.RESTORE,
                command.spec(),
                repository,
                store.getStamp(),
                command.manifest(),
                tableIds,
                Map.of(),
                command.labels()));
    }

    /// Returns, for each table of `manifest`, those that have had its name since the snapshot.
    private List<Set<TableId>> checkLabelChoice(
            BackupJobSpec spec, SnapshotManifest manifest, @Nullable LabelChoice choice) {
        return manifest.tables().stream()
                .map(source -> labels.getSuccessions()
                        .checkRestore(spec.databaseName(), source.definition().name(), manifest, choice))
                .toList();
    }

    private void checkNotRunning(SubmitRestore command) {
        for (BackupJob job : jobs.getRunningJobs()) {
            BackupJob.Definition other = job.getDefinition();
            if (job.isRestore()
                    && other.spec()
                            .databaseName()
                            .equalsIgnoreCase(command.spec().databaseName())
                    && !Collections.disjoint(
                            other.manifest().getTableNames(), command.manifest().getTableNames())) {
                throw new CinderException(
                        ErrorCode.ALREADY_EXISTS,
                        "jobId=%d already restores %s"
                                .formatted(job.getId(), other.manifest().getTableNames()));
            }
        }
    }

    private void checkDestination(BackupJobSpec spec, SnapshotManifest manifest) {
        Catalog current = catalog.getCatalog();
        CatalogLimits.checkNewDatabase(current, spec.databaseName());
        current.findDatabase(spec.databaseName()).ifPresent(database -> catalog.checkWritable(database.id()));
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (SnapshotManifest.Table source : manifest.tables()) {
            String name = source.definition().name();
            if (current.containsTableOrView(spec.databaseName(), name) || !names.add(name)) {
                throw new CinderException(
                        ErrorCode.ALREADY_EXISTS,
                        "Table '%s.%s' already exists; restore it under another name, with ON (table AS name)"
                                .formatted(spec.databaseName(), name));
            }
            CatalogLimits.checkNewTable(current, source.definition());
        }
        routineLoads.checkCapacity(manifest.tables().stream()
                .mapToInt(source -> source.routineLoads().jobs().size())
                .sum());
    }

    private void createPartitions(BackupJob.Definition job) {
        for (int index = 0; index < job.tableIds().size(); index++) {
            TableState table = catalog.getTable(job.tableIds().get(index));
            TableDefinition definition = table.getDescriptor().definition();
            List<SnapshotManifest.Partition> sources =
                    job.manifest().tables().get(index).partitions();
            int endIndex = table.getPartitionCount();
            for (int tabletCount = 0;
                    endIndex < sources.size() && tabletCount < TARGET_TABLETS_PER_COMMAND;
                    endIndex++) {
                tabletCount += sources.get(endIndex).tabletCount();
            }
            List<SnapshotManifest.Partition> missing = sources.subList(table.getPartitionCount(), endIndex);
            if (!missing.isEmpty()) {
                ToIntFunction<SnapshotManifest.Partition> countStripes = source ->
                        Math.ceilDiv(source.tabletCount(), definition.schema().bucketCount());
                allocator.checkCapacity(
                        definition, missing.stream().mapToInt(countStripes).sum());
                missing.forEach(source -> allocator.createStripedPartition(
                        table, source.key(), new Stripes(source.tabletCount(), source.bucketCount())));
                return;
            }
        }
    }

    /// The attempt of a node that the leader has given up on can race the next one.
    private Optional<String> findRepeatedRestore(CommitTransaction commit) {
        for (TabletManifest part : commit.tablets()) {
            if (part.restoredVersion() > 0
                    && tablets.findTablet(part.tabletId()).orElseThrow().getVersion() != part.baseVersion()) {
                return Optional.of("Another attempt has restored tabletId=" + part.tabletId());
            }
        }
        return Optional.empty();
    }

    private Empty restoreLabels(RestoreLabels command) {
        BackupJob.Definition job = jobs.getJob(command.jobId()).getDefinition();
        ListMultimap<TableId, BackupLabel> labelsBySource = Multimaps.index(command.labels(), BackupLabel::tableId);
        for (int index = 0; index < job.tableIds().size(); index++) {
            for (BackupLabel label :
                    labelsBySource.get(job.manifest().tables().get(index).id())) {
                labels.restoreLabel(job.tableIds().get(index), label);
            }
        }
        return Empty.INSTANCE;
    }

    private void commitRestore(BackupJob job) {
        BackupJobSpec spec = job.getDefinition().spec();
        SnapshotManifest manifest = job.getDefinition().manifest();
        checkDestination(spec, manifest);
        LabelChoice choice = job.getDefinition().labels();
        List<Set<TableId>> predecessorIds = checkLabelChoice(spec, manifest, choice);
        if (catalog.getCatalog().findDatabase(spec.databaseName()).isEmpty()) {
            catalog.addDatabase(spec.databaseName());
        }
        DatabaseId databaseId =
                catalog.getCatalog().getDatabase(spec.databaseName()).id();
        for (int index = 0; index < manifest.tables().size(); index++) {
            TableState table = catalog.getTable(job.getDefinition().tableIds().get(index));
            catalog.activateStagedTable(table, databaseId);
            labels.addTable(table, manifest, manifest.tables().get(index).frozenTime());
            routineLoads.restoreJobs(
                    table.getDescriptor(), manifest.tables().get(index).routineLoads(), spec.userName());
        }
        labels.getSuccessions().addCopies(manifest, job.getDefinition().tableIds(), predecessorIds, choice);
        jobs.endJob(job, BackupJobStatus.State.FINISHED, "");
    }
}
