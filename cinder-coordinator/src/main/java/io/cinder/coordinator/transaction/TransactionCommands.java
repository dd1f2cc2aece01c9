package io.cinder.coordinator.transaction;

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
import io.cinder.protocol.membership.FeatureLevel;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.rpc.Empty;
import io.cinder.protocol.transaction.AbortTransaction;
import io.cinder.protocol.transaction.BeginTransaction;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.CreatePartitions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/// Applies the commands of a running load other than its commit: begin, partition creation and abort.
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
    }

    public void registerHandlers(HandlerRegistry handlers) {
        handlers.addCommand(BeginTransaction.class, this::beginTransaction);
        handlers.addCommand(CreatePartitions.class, this::createPartitions);
        handlers.addCommand(AbortTransaction.class, this::abortTransaction);
    }

    public BeginTransaction.Response beginTransaction(BeginTransaction command) {
        nodes.checkCurrent(command.loader());
        TableState table = getTable(command);
        DatabaseId databaseId = table.getDescriptor().databaseId();
        Optional<CommittedLoad> committed =
                Optional.ofNullable(command.label()).flatMap(label -> labels.findLoad(table, label));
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
        return new BeginTransaction.Started(transaction.id(), table.getLayoutVersion(), otherAttempts);
    }

    /// Throws `TABLE_NOT_FOUND` if the table is dropped, or no longer has the name under which the loader found it.
    TableState getTable(BeginTransaction command) {
        return findTable(command)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.TABLE_NOT_FOUND,
                        "The table with tableId=%s was dropped or renamed".formatted(command.tableId())));
    }

    private Optional<TableState> findTable(BeginTransaction command) {
        return catalog.findTable(command.tableId()).filter(table -> !table.isRenamedAfter(command.catalogVersion()));
    }

    /// Returns the table if `command` would now open the only transaction with its label. It changes nothing.
    Optional<TableState> findTableIfUncontested(BeginTransaction command) {
        Label label = command.label();
        if (label == null || !nodes.isCurrent(command.loader()) || !hasValidTimeout(command) || isAtCapacity()) {
            return Optional.empty();
        }
        return findTable(command).filter(table -> {
            DatabaseId databaseId = table.getDescriptor().databaseId();
            return transactions.copyAttempts(databaseId, label).isEmpty()
                    && labels.findLoad(table, label).isEmpty();
        });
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
        OpenTransaction transaction = transactions
                .findTransaction(command.transactionId())
                .orElseThrow(() -> new CinderException(
                        ErrorCode.TRANSACTION_ABORTED,
                        "transactionId=%s is no longer open".formatted(command.transactionId())));
        TableState table = catalog.getTable(transaction.request().tableId());
        if (transaction.request().overwrite() != null) {
            return new CreatePartitions.Response(
                    overwrites.stagePartitions(transaction, table, command.partitionKeys()).stream()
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
