package io.cinder.server.insert;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.KeyTableRules;
import io.cinder.core.schema.ReplaceColumns;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.convert.BatchFrame;
import io.cinder.format.convert.DeleteFlag;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.load.pipeline.InputQueue;
import io.cinder.load.push.PushOptions;
import io.cinder.load.push.PushOutcome;
import io.cinder.load.push.PushReport;
import io.cinder.load.push.PushRequest;
import io.cinder.load.push.PushService;
import io.cinder.protocol.metadata.ClusterSnapshot;
import io.cinder.protocol.metadata.ColumnOrder;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.CommittedLoad;
import io.cinder.protocol.transaction.LoadSource;
import io.cinder.protocol.transaction.Overwrite;
import io.cinder.protocol.transaction.WriteTarget;
import io.cinder.protocol.user.Privilege;
import io.cinder.query.QueryResult;
import io.cinder.query.StatementSnapshot;
import io.cinder.server.memory.TokenBudget;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.SqlTransaction;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementExecutor;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.planner.ExplicitRounding;
import io.cinder.sql.statement.InsertStatement;
import io.cinder.sql.statement.PartitionNames;
import io.cinder.sql.statement.QueryStatement;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Runs `INSERT` as a push, so it has a push's conversions, label rules and memory budget.
public final class InsertExecutor implements StatementExecutor<InsertStatement> {
    /// In SQL, the point in `1.000` never groups digits.
    private static final InputOptions JSON_OPTIONS =
            InputOptions.parse(Map.of("format", "json", "decimal_separator", "."), InputDialect.NATIVE);
    private static final InputOptions JSON_TEXT_OPTIONS = InputOptions.parse(
            Map.of("format", "json", "decimal_separator", ".", "parse_json_strings", "true"), InputDialect.NATIVE);

    /// @param rowError that of a value which the fragments would store with other digits
    /// @param fingerprint null for that of the fragments
    record Body(
            InputOptions options,
            Iterator<ByteBuffer> fragments,
            @Nullable CinderException rowError,
            @Nullable Fingerprint fingerprint) {
        /// With a row error, a body is only compared and never stored.
        Body withRowError(CinderException error) {
            return new Body(options, fragments, error, fingerprint);
        }

        /// Returns the same rows as a partial update of `columns`.
        Body toPartialUpdate(List<Column> columns) {
            return new Body(
                    options.toPartialUpdate(List.copyOf(Lists.transform(columns, Column::name))),
                    fragments,
                    rowError,
                    fingerprint);
        }
    }

    private final PushService pushes;
    private final QueryExecutor queries;
    private final TokenBudget budget;

    public InsertExecutor(PushService pushes, QueryExecutor queries, TokenBudget budget) {
        this.budget = budget;
        this.pushes = pushes;
        this.queries = queries;
    }

    @Override
    public StatementResult executeStatement(InsertStatement statement, StatementContext context) {
        try {
            return insertRows(statement, context, null);
        } catch (CinderException failure) {
            if (statement.label() == null || !ExplicitRounding.isRefusal(failure)) {
                throw failure;
            }
            // An earlier release, which needed no rounding, may have committed the statement.
            try {
                return insertRows(statement, context, failure);
            } catch (CinderException repeated) {
                throw repeated.getCode().isRetryable() ? repeated : failure;
            }
        }
    }

    /// @param rowError if not null, the rows are computed without the rule of [ExplicitRounding], and are only compared
    private StatementResult insertRows(
            InsertStatement statement, StatementContext context, @Nullable CinderException rowError) {
        String databaseName = context.resolveDatabaseName(statement.table().databaseName());
        context.getAccount()
                .checkPrivilege(
                        statement.target() == null ? Privilege.LOAD : Privilege.ADMIN,
                        databaseName,
                        statement.table().name());
        Label label = statement.label() == null ? createLabel() : Label.parse(statement.label());
        // Precedes the snapshot of the query, so an overwrite notices every change that the query has missed.
        ClusterSnapshot snapshot = context.takeSnapshot(List.of());
        Optional<SqlTransaction> transaction = context.findTransaction(snapshot.catalog());
        TableDescriptor table =
                snapshot.catalog().getTable(databaseName, statement.table().name());
        TableSchema schema = table.getSchema();
        if (statement.columnNames().isEmpty()) {
            ColumnOrder.checkConfirmed(table.definition(), /* hasOptionalFields= */ false);
        }
        List<Column> columns = resolveColumns(statement.columnNames(), schema);
        boolean isPartial = schema.isKeyTable()
                && statement.target() == null
                && context.getSession().getVariables().isPartialUpdate();
        if (!isPartial) {
            KeyTableRules.checkSequenceSupplied(schema, Lists.transform(columns, Column::name));
        }
        Overwrite overwrite =
                statement.target() == null ? null : createOverwrite(statement.target(), schema, snapshot, context);
        if (overwrite != null) {
            context.beginAudit();
        }
        Set<Integer> exactColumnIndexes = rowError == null
                ? InexactValues.findExactColumnIndexes(Lists.transform(columns, Column::type))
                : Set.of();
        Body body;
        Supplier<Optional<Body>> openEarlierBody;
        switch (statement.source()) {
            case InsertStatement.QuerySource(QueryStatement query) -> {
                var querySnapshot = new StatementSnapshot();
                QueryResult result =
                        queries.openResult(query, context, /* storesResult= */ true, exactColumnIndexes, querySnapshot);
                // The query has resolved its names in a later snapshot, and must agree with the target on each.
                if (querySnapshot.hasMovedName(databaseName, table)) {
                    result.close();
                    return insertRows(statement, context, rowError);
                }
                body = openQuery(result, columns);
                openEarlierBody = () -> openRoundedQuery(query, result, columns, context);
            }
            case InsertStatement.ValuesSource(var rows) -> {
                ComputedValues values = evaluateValues(rows, columns, exactColumnIndexes, context);
                if (values.hasMovedName(databaseName, table)) {
                    values.releaseMemory();
                    return insertRows(statement, context, rowError);
                }
                Body spelled = openValues(new ValueRows(rows, columns, values, schema));
                body = new Body(spelled.options(), spelled.fragments(), spelled.rowError(), null);
                openEarlierBody = () -> Optional.ofNullable(spelled.fingerprint())
                        .map(fingerprint -> new Body(JSON_OPTIONS, Collections.emptyIterator(), null, fingerprint));
            }
        }
        body = isPartial ? body.toPartialUpdate(columns) : body;
        Body pushed = rowError == null ? body : body.withRowError(rowError);
        Function<Body, StatementResult> push = sent ->
                pushBody(databaseName, table.getName(), table.id(), label, overwrite, sent, pushes::startPush, context);
        if (transaction.isEmpty()) {
            return pushOrRecognize(pushed, openEarlierBody, push);
        }
        var write = new SqlTransaction.Write(
                overwrite == null ? SqlTransaction.WriteKind.INSERT : SqlTransaction.WriteKind.OVERWRITE,
                databaseName,
                table,
                new WriteTarget(table.id(), snapshot.catalog().version(), overwrite),
                statement.label() == null ? null : label);
        return transaction
                .get()
                .runWrite(
                        write,
                        pushes,
                        context,
                        (load, _) -> pushBody(
                                databaseName,
                                table.getName(),
                                table.id(),
                                load.getSettings().label(),
                                overwrite,
                                pushed,
                                (request, input) -> pushes.insertRows(request, input, load, table),
                                context))
                // The label is committed, so the rows are only compared.
                .orElseGet(() -> pushOrRecognize(
                        pushed.withRowError(SqlTransaction.createExpiredLabelError()), openEarlierBody, push));
    }

    /// Also recognizes the retry of a statement whose rows an earlier release has encoded differently.
    ///
    /// @param openEarlierBody returns that encoding, or nothing if it is the same
    private static StatementResult pushOrRecognize(
            Body body, Supplier<Optional<Body>> openEarlierBody, Function<Body, StatementResult> push) {
        try {
            return push.apply(body);
        } catch (CinderException conflict) {
            if (conflict.getCode() != ErrorCode.LABEL_CONFLICT) {
                throw conflict;
            }
            try {
                Body earlier = openEarlierBody.get().orElseThrow(() -> conflict);
                return push.apply(earlier.withRowError(conflict));
            } catch (CinderException failure) {
                throw failure.getCode().isRetryable() ? failure : conflict;
            }
        }
    }

    /// Inserts the rows of a running query into a table with those `columns`. The caller has checked the privilege.
    StatementResult insertResult(
            String databaseName, String tableName, List<Column> columns, QueryResult result, StatementContext context) {
        return pushBody(
                databaseName,
                tableName,
                null,
                createLabel(),
                null,
                openQuery(result, columns),
                pushes::startPush,
                context);
    }

    StatementResult pushBody(
            String databaseName,
            String tableName,
            @Nullable TableId tableId,
            Label label,
            @Nullable Overwrite overwrite,
            Body body,
            BiFunction<PushRequest, InputQueue, CompletableFuture<PushReport>> startPush,
            StatementContext context) {
        var options = new PushOptions(body.options(), context.getRemainingTime(), 0);
        var request = new PushRequest(
                databaseName,
                tableName,
                label,
                context.getAccount().name(),
                options,
                LoadSource.INSERT,
                overwrite,
                tableId);
        PushReport report = new StatementPush(
                        pushes, input -> startPush.apply(request, input), body.rowError(), body.fingerprint(), context)
                .pushFragments(body.fragments());
        if (overwrite != null && report.outcome() instanceof PushOutcome.Loaded) {
            // It removes rows even if it affects none.
            context.getSession().getTransaction().recordImmediateChange();
        }
        return describeReport(getVerb(body.options()), label, report);
    }

    private static String getVerb(InputOptions options) {
        if (!options.fieldNames().contains(ReplaceColumns.POSITION_NAME)) {
            return "INSERT";
        }
        return options.changes().isPartial() ? "UPDATE" : "DELETE";
    }

    private static Label createLabel() {
        return new Label("insert-" + UUID.randomUUID());
    }

    private static Overwrite createOverwrite(
            InsertStatement.OverwriteTarget target,
            TableSchema schema,
            ClusterSnapshot snapshot,
            StatementContext context) {
        List<Long> keys = target.partitionNames().stream()
                .map(name -> PartitionNames.parseName(schema.partitioning(), name))
                .toList();
        // As in StarRocks, the variable affects neither listed partitions nor a table without partitions.
        boolean isDynamic =
                target.isDynamic() || (keys.isEmpty() && schema.partitioning() != null && context.isDynamicOverwrite());
        Overwrite.Scope scope = isDynamic
                ? Overwrite.Scope.WRITTEN_PARTITIONS
                : keys.isEmpty() ? Overwrite.Scope.TABLE : Overwrite.Scope.LISTED_PARTITIONS;
        return new Overwrite(scope, keys, snapshot.logIndex());
    }

    private static List<Column> resolveColumns(List<String> names, TableSchema schema) {
        Set<Column> columns = new LinkedHashSet<>();
        for (String name : names) {
            Column column = schema.findColumn(name)
                    .or(() -> findDeleteFlag(name, schema))
                    .orElseThrow(
                            () -> new CinderException(ErrorCode.INVALID_QUERY, "Unknown column '%s'".formatted(name)));
            if (!columns.add(column)) {
                throw new CinderException(ErrorCode.INVALID_QUERY, "Column '%s' is listed twice".formatted(name));
            }
        }
        return names.isEmpty() ? schema.getVisibleColumns() : List.copyOf(columns);
    }

    /// The rows reach the load with this field, as those of a connector do.
    private static Optional<Column> findDeleteFlag(String name, TableSchema schema) {
        return DeleteFlag.CONNECTOR.getNames().stream()
                .filter(flagName -> schema.isKeyTable() && flagName.equalsIgnoreCase(name))
                .findFirst()
                .map(flagName -> new Column(-1, flagName, DataType.TINYINT, true));
    }

    /// Reads the first batch, so that most errors precede the transaction, and a slow aggregate is no stalled upload.
    private static Body openQuery(QueryResult result, List<Column> columns) {
        checkValueCount(result.getColumns().size(), columns.size());
        return openBatches(
                result,
                InputOptions.ofBatches(List.copyOf(Lists.transform(columns, Column::name))),
                UnaryOperator.identity(),
                null);
    }

    /// @param mapper returns a batch with a vector for each field of `options`
    static Body openBatches(
            QueryResult result,
            InputOptions options,
            UnaryOperator<ColumnBatch> mapper,
            @Nullable Fingerprint fingerprint) {
        Iterator<ColumnBatch> batches = Stream.iterate(
                        Optional.ofNullable(result.readBatch()),
                        Optional::isPresent,
                        _ -> Optional.ofNullable(result.readBatch()))
                .map(Optional::orElseThrow)
                .map(mapper)
                .iterator();
        return new Body(
                options,
                Iterators.concat(Iterators.transform(
                        batches, batch -> BatchFrame.encodeFrames(batch, StatementPush.FRAGMENT_BYTES))),
                null,
                fingerprint);
    }

    /// Release 0.1.0 gave a select list the types that it has in a query, and the fingerprint covers them.
    private Optional<Body> openRoundedQuery(
            QueryStatement query, QueryResult exact, List<Column> columns, StatementContext context) {
        exact.close();
        QueryResult rounded = queries.openResult(query, context, /* storesResult= */ false, Set.of());
        return rounded.getColumns().equals(exact.getColumns())
                ? Optional.empty()
                : Optional.of(openQuery(rounded, columns));
    }

    private ComputedValues evaluateValues(
            List<List<InsertStatement.Item>> rows,
            List<Column> columns,
            Set<Integer> exactColumnIndexes,
            StatementContext context) {
        rows.forEach(row -> checkValueCount(row.size(), columns.size()));
        var computedValues = new ComputedValues(queries, budget, context);
        computedValues.evaluateRows(rows, exactColumnIndexes);
        return computedValues;
    }

    /// Before feature level 3, the fingerprint covers a number as the statement spells it.
    private static Body openValues(ValueRows rows) {
        List<List<@Nullable Object>> values = rows.listRows(/* keepsSpelling= */ false);
        List<List<@Nullable Object>> spellings = rows.listRows(/* keepsSpelling= */ true);
        return new Body(
                rows.columns().stream().anyMatch(column -> column.type().equals(DataType.JSON))
                        ? JSON_TEXT_OPTIONS
                        : JSON_OPTIONS,
                new JsonFragments(rows.schema(), rows.columns(), values.iterator()),
                InexactValues.findError(rows.items(), values, rows.columns()),
                spellings.equals(values)
                        ? null
                        : computeFingerprint(new JsonFragments(rows.schema(), rows.columns(), spellings.iterator())));
    }

    private static Fingerprint computeFingerprint(JsonFragments fragments) {
        var hasher = new FingerprintHasher(JSON_OPTIONS.getCanonicalForm());
        fragments.forEachRemaining(fragment -> hasher.addPayload(
                fragment.array(), fragment.arrayOffset() + fragment.position(), fragment.remaining()));
        return hasher.getFingerprint();
    }

    private static void checkValueCount(int valueCount, int columnCount) {
        if (valueCount != columnCount) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "INSERT has %d columns, but a row has %d values".formatted(columnCount, valueCount));
        }
    }

    private static StatementResult describeReport(String verb, Label label, PushReport report) {
        return switch (report.outcome()) {
            case PushOutcome.Duplicate(CommittedLoad original) -> StatementResult.ofDuplicate(label, original);
            case PushOutcome.Failed(CinderException error) ->
                throw new CinderException(
                        error.getCode(),
                        "%s with label '%s': %s"
                                .formatted(verb, label, error.getMessage().replaceFirst("^line ", "row ")),
                        error);
            case PushOutcome.Pending _ ->
                new StatementResult.Done(report.counters().loadedRowCount(), SqlTransaction.PENDING_MESSAGE);
            default ->
                new StatementResult.Done(
                        report.counters().loadedRowCount(),
                        "Success: label=%s txnId=%s".formatted(label, report.transactionId()));
        };
    }
}
