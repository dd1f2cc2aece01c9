package io.cinder.server.history;

import static io.cinder.core.schema.DataType.BIGINT;

import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.query.QuerySession;
import io.cinder.query.SystemTable;
import io.cinder.server.security.Authenticator;
import io.cinder.server.sql.ListingTable;
import io.cinder.server.sql.ResultTable;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.ShowTransactionStatement;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The coordinators' transaction records as `information_schema.LOADS` and as `SHOW TRANSACTION`. Thread-safe.
public final class LoadHistory implements StatementExecutor<ShowTransactionStatement> {
    /// The column names of Doris, which its Kafka connector reads.
    private static final ResultTable<LoadEntry> TRANSACTIONS = new ResultTable<LoadEntry>()
            .addNumber("TransactionId", LoadEntry::getTransactionId)
            .addText("Label", LoadEntry::getLabel)
            .addText("TransactionStatus", LoadEntry::getState)
            .addText("LoadJobSourceType", entry -> entry.transaction().source())
            .addTime("PrepareTime", entry -> entry.transaction().beginEpochMillis())
            .addTime("CommitTime", LoadEntry::getCommitEpochMillis)
            .addText("Reason", LoadEntry::getAbortReason);

    private final NodeContext node;
    private final Authenticator authenticator;

    public LoadHistory(NodeContext node, Authenticator authenticator) {
        this.node = node;
        this.authenticator = authenticator;
    }

    public SystemTable createSystemTable() {
        var definition = new ResultTable<LoadEntry>()
                .addNumber("TXN_ID", LoadEntry::getTransactionId)
                .addText("LABEL", LoadEntry::getLabel)
                .addText("DB_NAME", LoadEntry::databaseName)
                .addText("TABLE_NAME", LoadEntry::tableName)
                .addText("STATE", LoadEntry::getState)
                .addText("SOURCE", entry -> entry.transaction().source())
                .addText("USER_NAME", entry -> entry.transaction().userName())
                .addText("NODE_NAME", this::getLoaderName)
                .addTime("BEGIN_TIME", entry -> entry.transaction().beginEpochMillis())
                .addTime("COMMIT_TIME", LoadEntry::getCommitEpochMillis)
                .addColumn("COMMIT_INDEX", BIGINT, LoadEntry::getCommitIndex)
                .addColumn("LOADED_ROWS", BIGINT, entry -> entry.getCounter(LoadCounters::loadedRowCount))
                .addColumn("REJECTED_ROWS", BIGINT, entry -> entry.getCounter(LoadCounters::rejectedRowCount))
                .addColumn("UNSELECTED_ROWS", BIGINT, entry -> entry.getCounter(LoadCounters::unselectedRowCount))
                .addColumn("INPUT_BYTES", BIGINT, entry -> entry.getCounter(LoadCounters::inputBytes))
                .addText("ERROR_MSG", LoadEntry::getAbortReason);
        return new ListingTable<>("LOADS", definition, this::streamEntries);
    }

    @Override
    public StatementResult executeStatement(ShowTransactionStatement statement, StatementContext context) {
        DatabaseId databaseId = context.readDatabase(statement.databaseName()).id();
        var reader = new HistoryReader(node, context.getAccount(), context.getRemainingTime());
        Stream<LoadEntry> candidates = streamCandidates(reader, databaseId, statement);
        return TRANSACTIONS
                .withTimeZone(context.getSession().getVariables().getTimeZone())
                .streamResult(candidates.filter(entry -> {
                    context.checkNotCancelled();
                    return entry.transaction().databaseId().equals(databaseId)
                            && statement.labelFilter().test(Objects.requireNonNullElse(entry.getLabel(), ""));
                }));
    }

    private static Stream<LoadEntry> streamCandidates(
            HistoryReader reader, DatabaseId databaseId, ShowTransactionStatement statement) {
        TransactionId transactionId = statement.transactionId();
        if (transactionId != null) {
            return reader.streamById(transactionId);
        }
        return statement.isExactLabel()
                ? reader.streamByLabel(databaseId::equals, statement.labelPrefix())
                : reader.streamByLabelPrefix(databaseId::equals, statement.labelPrefix());
    }

    private Stream<LoadEntry> streamEntries(QuerySession session, Map<String, Object> equalityFilters) {
        var reader = new HistoryReader(
                node, Futures.awaitResult(authenticator.getAccount(session.user())), session.timeout());
        if (equalityFilters.get("TXN_ID") instanceof Long transactionId) {
            return reader.streamById(new TransactionId(transactionId));
        }
        return equalityFilters.get("LABEL") instanceof String label
                ? reader.streamByLabel(_ -> true, label)
                : reader.streamAll();
    }

    private @Nullable String getLoaderName(LoadEntry entry) {
        return node.metadata()
                .findCachedNode(entry.transaction().loaderNodeId())
                .map(NodeDescriptor::name)
                .orElse(null);
    }
}
