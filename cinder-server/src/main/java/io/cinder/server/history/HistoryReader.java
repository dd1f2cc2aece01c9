package io.cinder.server.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.coordinator.LeaderRequest;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.MaterializedView;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transaction.GetTransaction;
import io.cinder.protocol.transaction.ListTransactions;
import io.cinder.protocol.transaction.ScanTransactions;
import io.cinder.protocol.transaction.TransactionRecord;
import io.cinder.protocol.user.UserAccount;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Reads the load history that one user may see, newest first, for one statement. Its calls and streams block.
final class HistoryReader {
    private final NodeContext node;
    private final UserAccount account;
    private final Duration timeout;
    private final Map<DatabaseId, String> databaseNames = new HashMap<>();
    private final Map<TableId, String> tableNames = new HashMap<>();

    HistoryReader(NodeContext node, UserAccount account, Duration timeout) {
        this.node = node;
        this.account = account;
        this.timeout = timeout;
        Catalog catalog = Futures.awaitResult(node.metadata().takeSnapshot(List.of(), timeout))
                .catalog();
        catalog.databases().forEach(database -> databaseNames.put(database.id(), database.name()));
        catalog.tables().forEach(table -> tableNames.put(table.id(), table.getName()));
    }

    Stream<LoadEntry> streamById(TransactionId transactionId) {
        return describeVisible(Stream.ofNullable(
                callCoordinator(new GetTransaction(transactionId)).transaction()));
    }

    /// Returns at least the entries whose label starts with `labelPrefix`.
    Stream<LoadEntry> streamByLabelPrefix(Predicate<DatabaseId> databaseFilter, String labelPrefix) {
        return streamFromIndex(databaseFilter, labelPrefix, _ -> true);
    }

    /// Returns at least the entries with `label`. They precede all longer labels in the index, so a page that ends
    /// with another label contains all of them.
    Stream<LoadEntry> streamByLabel(Predicate<DatabaseId> databaseFilter, String label) {
        return streamFromIndex(databaseFilter, label, label::equals);
    }

    /// @param mayHaveLaterMatches tests the last label of a full page; if true, the whole history is read instead
    private Stream<LoadEntry> streamFromIndex(
            Predicate<DatabaseId> databaseFilter, String labelPrefix, Predicate<String> mayHaveLaterMatches) {
        List<TransactionRecord> matches = new ArrayList<>();
        // Each response names the next database of the history, which finds the dropped ones.
        var databaseIds = new TreeSet<>(databaseNames.keySet());
        databaseIds.add(new DatabaseId(0));
        databaseIds.removeIf(databaseFilter.negate());
        while (!databaseIds.isEmpty()) {
            ListTransactions.Response response = callCoordinator(
                    new ListTransactions(databaseIds.removeFirst(), labelPrefix, ListTransactions.MAX_LIMIT));
            Optional.ofNullable(response.nextDatabaseId())
                    .filter(databaseFilter)
                    .ifPresent(databaseIds::add);
            List<TransactionRecord> page = response.transactions();
            if (page.size() == ListTransactions.MAX_LIMIT
                    && mayHaveLaterMatches.test(
                            requireNonNull(page.getLast().label()).text())) {
                return streamAll();
            }
            matches.addAll(page);
        }
        return describeVisible(matches.stream()
                .sorted(Comparator.comparing(TransactionRecord::id).reversed()));
    }

    /// Reads page by page, so a query with a `LIMIT` reads only the newest records.
    Stream<LoadEntry> streamAll() {
        return describeVisible(Streams.stream(new AbstractIterator<TransactionRecord>() {
            private final Deque<TransactionRecord> page = new ArrayDeque<>();
            private long beforeId = Long.MAX_VALUE;

            @Override
            protected @Nullable TransactionRecord computeNext() {
                if (page.isEmpty()
                        && !page.addAll(
                                callCoordinator(new ScanTransactions(beforeId)).transactions())) {
                    return endOfData();
                }
                beforeId = page.element().id().value();
                return page.remove();
            }
        }));
    }

    private Stream<LoadEntry> describeVisible(Stream<TransactionRecord> records) {
        return records.filter(record -> !record.databaseId().equals(MaterializedView.DATABASE_ID))
                .map(record -> new LoadEntry(record, databaseNames.get(record.databaseId()), tableNames::get, account))
                .filter(LoadEntry::isVisible);
    }

    private <R> R callCoordinator(LeaderRequest<R> request) {
        return Futures.awaitResult(Futures.callOnEventLoop(
                node.environment().scheduler(), () -> node.coordinator().call(request, timeout)));
    }
}
