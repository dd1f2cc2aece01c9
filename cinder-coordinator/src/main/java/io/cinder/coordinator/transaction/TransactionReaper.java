package io.cinder.coordinator.transaction;

import io.cinder.coordinator.machine.LeaderTask;
import io.cinder.coordinator.node.NodeRegistry;
import io.cinder.core.id.NodeId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.coordinator.Command;
import io.cinder.protocol.transaction.AbortTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Aborts the transactions that timed out, or whose loader died or restarted. Confined to the event loop.
public final class TransactionReaper implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionReaper.class);

    /// Keeps one pass's commands within a few milliseconds.
    private static final int MAX_ABORTS_PER_PASS = 1000;

    private final NodeRegistry nodes;
    private final OpenTransactions transactions;
    private Predicate<TransactionId> outlivesLoader = _ -> false;

    public TransactionReaper(NodeRegistry nodes, OpenTransactions transactions) {
        this.nodes = nodes;
        this.transactions = transactions;
        nodes.addRestartListener(this::abortTransactionsOfNode);
    }

    /// Exempts the transactions that `condition` accepts from the death or restart of their loaders.
    public void addLoaderExemption(Predicate<TransactionId> condition) {
        outlivesLoader = outlivesLoader.or(condition);
    }

    @Override
    public List<Command<?>> planCommands(long logTimeMillis) {
        var commands = new ArrayList<Command<?>>();
        for (OpenTransaction transaction : transactions.getTransactions()) {
            findAbortReason(transaction, logTimeMillis).ifPresent(reason -> {
                LOG.info(
                        "Aborting transactionId={} label={}: {}",
                        transaction.id(),
                        transaction.request().label(),
                        reason);
                commands.add(new AbortTransaction(transaction.id(), reason));
            });
            if (commands.size() == MAX_ABORTS_PER_PASS) {
                break;
            }
        }
        return commands;
    }

    private Optional<String> findAbortReason(OpenTransaction transaction, long logTimeMillis) {
        return transaction
                .findExpiredTimeout(logTimeMillis)
                .or(() -> transaction
                        .findLoaderNodeId()
                        .map(nodes::getNode)
                        .filter(loader -> !loader.isAlive() && !outlivesLoader.test(transaction.id()))
                        .map(loader -> "The loader '%s' stopped sending heartbeats"
                                .formatted(loader.descriptor().name())));
    }

    private void abortTransactionsOfNode(NodeId nodeId) {
        String reason = "The loader '%s' restarted"
                .formatted(nodes.getNode(nodeId).descriptor().name());
        List<OpenTransaction> orphans = transactions.getTransactions().stream()
                .filter(transaction -> transaction.findLoaderNodeId().equals(Optional.of(nodeId))
                        && !outlivesLoader.test(transaction.id()))
                .toList();
        orphans.forEach(transaction -> transactions.abortTransaction(transaction, reason));
    }
}
