package io.cinder.coordinator.transaction;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.coordinator.label.LabelTable;
import io.cinder.coordinator.machine.HandlerRegistry;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.coordinator.replication.PartitionAllocator;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.AddTargets;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.CreatePartitions;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.WriteTarget;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/// Applies the commands of a running load other than its commit: begin, further targets, partition creation and abort.
public final class TransactionCommands {
    /// 100 loads on each of 1,000 nodes, in about 60 MB of heap.
    private static final int MAX_OPEN_TRANSACTION_COUNT = 100_000;

    /// An open transaction holds pending data on the nodes, and delays the expiry of the history.
    private static final Duration MAX_TIMEOUT = Duration.ofDays(7);

    /// Over 11 years of hourly partitions. Every node that reads the table caches them all.
    private static final int MAX_PARTITIONS_PER_TABLE = 100_000;

    private final NodeRegistry nodes;
    private final CatalogState catalog;
    private final PartitionAllocator allocator;
    private final LabelTable labels;
    private final OpenTransactions transactions;
    private final Overwrites overwrites;
    private final TabletDirectory tablets;
    private final TableNameCondition names;

    public TransactionCommands(
            NodeRegistry nodes,
            CatalogState catalog,
            PartitionAllocator allocator,
            LabelTable labels,
            OpenTransactions transactions,
            Overwrites overwrites,
            TabletDirectory tablets) {
        this.tablets = tablets;
        this.nodes = nodes;
        this.catalog = catalog;
        this.allocator = allocator;
        this.labels = labels;
        this.transactions = transactions;
        this.overwrites = overwrites;
        this.names = new TableNameCondition(catalog);
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addCommand(BeginTransaction.class, this::beginTransaction);
        handlers.addCommand(AddTargets.class, this::addTargets);
        handlers.addCommand(CreatePartitions.class, this::createPartitions);
        handlers.addCommand(AbortTransaction.class, this::abortTransaction);
    }

    public BeginTransaction.Response beginTransaction(BeginTransaction command) {
        nodes.checkCurrent(command.loader());
        List<TableState> tables = getTables(command);
        DatabaseId databaseId = tables.getFirst().getDescriptor().databaseId();
        Optional<CommittedLoad> committed = findCommittedLoad(command);
        if (committed.isPresent()) {
            return new BeginTransaction.LabelCommitted(committed.get());
        }
        OpenTransaction transaction =
                transactions.findByRequest(command).orElseGet(() -> openTransaction(databaseId, command));
        List<BeginTransaction.Attempt> otherAttempts = transactions.copyAttempts(databaseId, command.label()).stream()
                .filter(attempt -> !attempt.id().equals(transaction.id()))
                .map(attempt -> new BeginTransaction.Attempt(
                        attempt.id(), attempt.request().loader().nodeId()))
                .toList();
        return new BeginTransaction.Started(transaction.id(), listLayoutVersions(tables), otherAttempts);
    }

    static List<Long> listLayoutVersions(List<TableState> tables) {
        return List.copyOf(Lists.transform(tables, TableState::getLayoutVersion));
    }

    /// Returns the table of each target. Throws `TABLE_NOT_FOUND` if one fails the [TableNameCondition].
    List<TableState> getTables(BeginTransaction command) {
        List<TableState> tables = List.copyOf(Lists.transform(command.listTargets(), names::getTable));
        if (command.source().changesRows()) {
            catalog.checkWritable(tables.getFirst().getDescriptor().databaseId());
        }
        if (tables.size() > 1 || command.isExtensible()) {
            checkTargets(tables.getFirst().getDescriptor().databaseId(), command);
        }
        return tables;
    }

    private void checkTargets(DatabaseId databaseId, BeginTransaction request) {
        Feature.TABLE_WRITES.checkEnabled(transactions.getFeatureLevel());
        List<TableId> tableIds =
                request.listTargets().stream().map(WriteTarget::tableId).toList();
        if (tableIds.size() > BeginTransaction.MAX_TARGET_COUNT) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The transaction would write to tableCount=%d, but the limit is %d"
                            .formatted(tableIds.size(), BeginTransaction.MAX_TARGET_COUNT));
        }
        if (Set.copyOf(tableIds).size() < tableIds.size()
                || tableIds.stream()
                        .flatMap(tableId -> catalog.findTable(tableId).stream())
                        .anyMatch(table -> !table.getDescriptor().databaseId().equals(databaseId))) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A transaction writes to distinct tables of one database, but has tableIds=" + tableIds);
        }
    }

    private Optional<CommittedLoad> findCommittedLoad(BeginTransaction command) {
        return Optional.ofNullable(command.label())
                .flatMap(label ->
                        labels.findLoadOfTables(Lists.transform(command.listTargets(), WriteTarget::tableId), label));
    }

    /// Returns the tables if `command` would now open the only transaction with its label. It changes nothing.
    Optional<List<TableState>> findTablesIfUncontested(BeginTransaction command) {
        Label label = command.label();
        if ((label == null && command.source() != LoadSource.ROUTINE_LOAD)
                || !nodes.isCurrent(command.loader())
                || !hasValidTimeout(command)
                || isAtCapacity()
                || Iterables.any(
                        command.listTargets(), target -> names.findTable(target).isEmpty())) {
            return Optional.empty();
        }
        return Optional.of(getTables(command))
                .filter(tables -> label == null
                        || (transactions
                                        .copyAttempts(
                                                tables.getFirst()
                                                        .getDescriptor()
                                                        .databaseId(),
                                                label)
                                        .isEmpty()
                                && findCommittedLoad(command).isEmpty()));
    }

    private AddTargets.Response addTargets(AddTargets command) {
        OpenTransaction transaction = getOpenTransaction(command.transactionId());
        if (!transaction.request().isExtensible() || transaction.twoPhase() != null) {
            throw new CinderException(
                    ErrorCode.INVALID_TRANSACTION_STATE,
                    "transactionId=%s cannot write to further tables".formatted(transaction.id()));
        }
        OpenTransaction extended = extendTransaction(transaction, command.targets());
        if (!extended.equals(transaction)) {
            transactions.updateTransaction(extended);
        }
        return new AddTargets.Response(listLayoutVersions(Lists.transform(command.targets(), names::getTable)));
    }

    /// Returns `transaction` with those of `targets` that it lacks, or throws. It changes no state.
    OpenTransaction extendTransaction(OpenTransaction transaction, List<WriteTarget> targets) {
        targets.forEach(names::getTable);
        List<WriteTarget> added = targets.stream()
                .filter(target -> !transaction.hasTarget(target.tableId()))
                .toList();
        if (added.isEmpty()) {
            return transaction;
        }
        if (!transaction.request().isExtensible()) {
            throw new CinderException(
                    ErrorCode.INVALID_TRANSACTION_STATE,
                    "transactionId=%s cannot write to further tables, because it began without transaction_type=multi"
                            .formatted(transaction.id()));
        }
        OpenTransaction extended = transaction.addTargets(added);
        checkTargets(transaction.databaseId(), extended.request());
        return extended;
    }

    private OpenTransaction getOpenTransaction(TransactionId transactionId) {
        return transactions
                .findTransaction(transactionId)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.TRANSACTION_ABORTED, "transactionId=%s is no longer open".formatted(transactionId)));
    }

    OpenTransaction openTransaction(DatabaseId databaseId, BeginTransaction command) {
        transactions.findLabelReservation(databaseId, command.label()).ifPresent(reservation -> {
            throw new CinderException(ErrorCode.LABEL_IN_USE, reservation);
        });
        if (!hasValidTimeout(command)) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "timeout must be positive and at most %d seconds, but is %d"
                            .formatted(
                                    MAX_TIMEOUT.toSeconds(), command.timeout().toSeconds()));
        }
        if (isAtCapacity()) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "The cluster already has the maximum of %d open transactions"
                            .formatted(MAX_OPEN_TRANSACTION_COUNT));
        }
        return transactions.openTransaction(transactions.getIds().allocateId(), databaseId, command);
    }

    private static boolean hasValidTimeout(BeginTransaction command) {
        return command.timeout().isPositive() && command.timeout().compareTo(MAX_TIMEOUT) <= 0;
    }

    private boolean isAtCapacity() {
        return transactions.getTransactions().size() >= MAX_OPEN_TRANSACTION_COUNT;
    }

    public CreatePartitions.Response createPartitions(CreatePartitions command) {
        OpenTransaction transaction = getOpenTransaction(command.transactionId());
        TableId tableId = Objects.requireNonNullElse(
                command.tableId(), transaction.request().tableId());
        WriteTarget target = transaction
                .request()
                .findTarget(tableId)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.INVALID_ARGUMENT,
                        "tableId=%s is not a target of transactionId=%s".formatted(tableId, transaction.id())));
        TableState table = catalog.getTable(tableId);
        if (target.overwrite() != null) {
            return new CreatePartitions.Response(
                    overwrites.stagePartitions(transaction, target, command.partitionKeys()).stream()
                            .map(PartitionState::toDescriptor)
                            .toList());
        }
        List<Long> missingKeys = command.partitionKeys().stream()
                .distinct()
                .filter(key -> table.findPartition(key).isEmpty())
                .toList();
        if (!missingKeys.isEmpty()) {
            checkNewPartitions(table, missingKeys.size());
            missingKeys.forEach(key -> allocator.createPartition(table, key));
        }
        if (transactions.getFeatureLevel() >= FeatureLevel.LEVEL_3) {
            // Loaders use the only partition of an unpartitioned table without a claim.
            boolean isPartitioned = table.getDescriptor().getSchema().partitioning() != null;
            Set<Long> temporaryKeys = command.dropsIfUnused() && isPartitioned ? Set.copyOf(missingKeys) : Set.of();
            command.partitionKeys().stream()
                    .map(key -> table.findPartition(key).orElseThrow())
                    .filter(partition ->
                            temporaryKeys.contains(partition.getKey()) || partition.getLastClaimantId() != 0)
                    .forEach(partition -> tablets.claimPartition(partition, transaction.id()));
        }
        return new CreatePartitions.Response(command.partitionKeys().stream()
                .map(key -> table.findPartition(key).orElseThrow().toDescriptor())
                .toList());
    }

    private void checkNewPartitions(TableState table, int addedCount) {
        TableDefinition definition = table.getDescriptor().definition();
        int maxCount = definition.schema().partitioning() == null ? 1 : MAX_PARTITIONS_PER_TABLE;
        if (table.getPartitionCount() + addedCount > maxCount) {
            throw new CinderException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "Table '%s' needs %d more partitions, but has %d of at most %d"
                            .formatted(definition.name(), addedCount, table.getPartitionCount(), maxCount));
        }
        allocator.checkCapacity(definition, addedCount);
    }

    private Empty abortTransaction(AbortTransaction command) {
        transactions
                .findTransaction(command.transactionId())
                // The sender may have decided before the transaction was prepared.
                .filter(transaction -> !transactions.isAwaitingClient(transaction))
                .ifPresent(transaction -> transactions.abortTransaction(transaction, command.reason()));
        return Empty.INSTANCE;
    }
}
