package io.cinder.coordinator.view;

import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.catalog.TabletState;
import io.cinder.coordinator.ddl.CatalogLimits;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.transaction.OpenTransaction;
import io.cinder.coordinator.transaction.OpenTransactions;
import io.cinder.coordinator.transaction.TransactionCommitter;
import io.cinder.core.codec.TypeId;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TabletId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.ddl.StagingTable;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.ViewCoverage;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.view.CloseViewGeneration;
import io.cinder.protocol.view.CommitViewFlush;
import io.cinder.protocol.view.CommitViewRepair;
import io.cinder.protocol.view.CreateMaterializedView;
import io.cinder.protocol.view.DescribeViewCommit;
import io.cinder.protocol.view.DropMaterializedView;
import io.cinder.protocol.view.ReadViewCommits;
import io.cinder.protocol.view.SpreadViewKey;
import io.cinder.protocol.view.ViewFlush;
import io.cinder.protocol.view.ViewRepair;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// Applies the commands that create, flush, repair and drop materialized views. Confined to the event loop.
public record MaterializedViewCommands(
        CatalogState catalog,
        TabletDirectory tablets,
        OpenTransactions transactions,
        TransactionCommitter committer,
        ViewPartitions partitions,
        ViewGenerations generations) {
    /// Every load computes and sends the deltas of each.
    private static final int MAX_VIEWS_PER_TABLE = 8;

    /// Keeps one command within a few milliseconds.
    private static final int MAX_CREATED_PARTITION_COUNT = 16;

    /// Creates the newest partitions that a view lacks, or drops a view whose base table cannot be recovered.
    @TypeId(1254)
    record ReconcileView(TableId viewId) implements Command<Empty> {}

    /// Replaces a view partition by an empty one.
    @TypeId(1255)
    record RebuildViewPartition(ViewRepair repair) implements Command<Empty> {}

    /// Replaces a view partition whose lost deltas cannot be computed by an empty one.
    @TypeId(1559)
    record AbandonViewFlush(ViewFlush flush) implements Command<Empty> {}

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addRead(ReadViewCommits.FromLeader.class, read -> generations.readCommits(read.request()));
        handlers.addCommand(CloseViewGeneration.class, command -> {
            generations.closeGeneration(command);
            return Empty.INSTANCE;
        });
        handlers.addRead(DescribeViewCommit.class, generations::describeCommit);
        var assignments = new BufferingAssignments(tablets, partitions);
        handlers.addCommand(SpreadViewKey.class, command -> {
            findViewPartition(command.tabletId())
                    .ifPresent(partition -> assignments.spreadKey(partition, command, transactions::skipId));
            return Empty.INSTANCE;
        });
        handlers.addInternalCommand(
                BufferingAssignments.MoveViewBuffers.class,
                command -> findViewPartition(command.tabletId())
                        .ifPresent(partition -> assignments.startHandovers(
                                partition, command.numbersByBucket(), generations.findBufferedEnd(partition))));
        handlers.addCommand(CommitViewFlush.class, this::commitFlush);
        handlers.addInternalCommand(
                AbandonViewFlush.class,
                command -> generations
                        .findClosedGeneration(command.flush())
                        .ifPresent(buffered -> rebuildPartition(buffered.partition)));
        handlers.addDdlCommand(CreateMaterializedView.class, this::createView);
        handlers.addDdlCommand(DropMaterializedView.class, this::dropView);
        handlers.addCommand(CommitViewRepair.class, this::commitRepair);
        handlers.addInternalCommand(
                ReconcileView.class,
                command -> catalog.findTable(command.viewId()).ifPresent(this::reconcileView));
        handlers.addInternalCommand(
                RebuildViewPartition.class,
                command -> partitions.findPartition(command.repair()).ifPresent(this::rebuildPartition));
    }

    private void createView(CreateMaterializedView command) {
        Feature.MATERIALIZED_VIEWS.checkEnabled(catalog.getCatalog().featureLevel());
        TableState table = catalog.getTable(command.tableId());
        TableDescriptor descriptor = table.getDescriptor();
        MaterializedView requested = command.view();
        if (descriptor.findMaterializedView(requested.name()).isPresent()) {
            if (command.ifNotExists()) {
                return;
            }
            throw new CinderException(
                    ErrorCode.ALREADY_EXISTS,
                    "Table '%s' already has the materialized view '%s'"
                            .formatted(descriptor.getName(), requested.name()));
        }
        checkNewView(descriptor, requested);
        TableState view = catalog.addTable(
                MaterializedView.DATABASE_ID,
                requested.describeTable(descriptor).definition());
        setViews(
                table,
                Stream.concat(descriptor.materializedViews().stream(), Stream.of(requested.withId(view.getId()))));
        reconcileView(view);
    }

    private void checkNewView(TableDescriptor table, MaterializedView view) {
        if (table.materializedViews().size() >= MAX_VIEWS_PER_TABLE) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "Table '%s' already has the maximum of %d materialized views"
                            .formatted(table.getName(), MAX_VIEWS_PER_TABLE));
        }
        view.checkSourceColumns(table.getSchema());
        if (StagingTable.findTimeout(view.name()).isPresent()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT, "The name '%s' is reserved for staging tables".formatted(view.name()));
        }
        CatalogLimits.checkNewTable(
                catalog.getCatalog(), view.describeTable(table).definition());
    }

    private void dropView(DropMaterializedView command) {
        TableState table = catalog.getTable(command.tableId());
        TableDescriptor descriptor = table.getDescriptor();
        Optional<MaterializedView> view = descriptor.findMaterializedView(command.viewName());
        if (view.isPresent()) {
            tablets.dropTable(catalog.getTable(view.get().id()));
            setViews(table, descriptor.materializedViews().stream().filter(other -> !other.equals(view.get())));
        } else if (!command.ifExists()) {
            throw new CinderException(
                    ErrorCode.TABLE_NOT_FOUND,
                    "Table '%s' has no materialized view '%s'".formatted(descriptor.getName(), command.viewName()));
        }
    }

    private void setViews(TableState table, Stream<MaterializedView> views) {
        TableDescriptor current = table.getDescriptor();
        catalog.replaceDescriptor(
                table, new TableDescriptor(current.id(), current.databaseId(), current.definition(), views.toList()));
    }

    private void reconcileView(TableState view) {
        catalog.findBaseTable(view)
                .ifPresentOrElse(
                        table -> table.copyPartitions().reversed().stream()
                                .filter(base ->
                                        view.findPartition(base.getKey()).isEmpty())
                                .limit(MAX_CREATED_PARTITION_COUNT)
                                .toList()
                                .forEach(base -> partitions.tryCreatePartition(view, base)),
                        () -> tablets.dropTable(view));
    }

    private void rebuildPartition(PartitionState partition) {
        PartitionState base = partitions.getBasePartition(partition);
        partitions.dropPartition(partition);
        partitions.tryCreatePartition(partition.getTable(), base);
    }

    private Optional<PartitionState> findViewPartition(TabletId tabletId) {
        return tablets.findTablet(tabletId)
                .map(TabletState::getPartition)
                .filter(partition -> partition.getViewCoverage() != null);
    }

    private CommitTransaction.Response commitFlush(CommitViewFlush command) {
        return commitIfValid(
                command.commit(),
                generations.findClosedGeneration(command.flush()).map(buffered -> buffered.partition),
                command.flush().buckets(),
                _ -> {});
    }

    private CommitTransaction.Response commitRepair(CommitViewRepair command) {
        ViewRepair repair = command.repair();
        Optional<PartitionState> valid = partitions
                .findPartition(repair)
                .filter(partition -> repair.isValid(ViewPartitions.getCoverage(partition)));
        return commitIfValid(command.commit(), valid, new BitSet(), partition -> {
            ViewCoverage coverage = ViewPartitions.getCoverage(partition);
            ViewCoverage repaired = repair.appliesRemovals()
                    ? coverage.applyRemovals(repair.throughRemovalNumber())
                    : coverage.fillGaps(repair.versions());
            partitions.updateCoverage(
                    partition,
                    command.commit().tablets().isEmpty()
                            ? repaired
                            : repaired.addRepair(command.commit().transactionId(), repair.appliesRemovals()));
        });
    }

    /// Aborts the transaction if `target` is empty. `onCommit` runs only for the first copy of a commit.
    private CommitTransaction.Response commitIfValid(
            CommitTransaction commit,
            Optional<PartitionState> target,
            BitSet flushedBuckets,
            Consumer<PartitionState> onCommit) {
        Optional<OpenTransaction> open = transactions.findTransaction(commit.transactionId());
        if (open.isEmpty() || target.isEmpty()) {
            open.ifPresent(transaction -> transactions.abortTransaction(transaction, "The view has changed meanwhile"));
            return committer.commitTransaction(commit);
        }
        CommitTransaction.Response response =
                generations.commitRows(target.get(), flushedBuckets, () -> committer.commitTransaction(commit));
        if (response instanceof CommitTransaction.Committed) {
            onCommit.accept(target.get());
        }
        return response;
    }
}
