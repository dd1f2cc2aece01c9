package io.cinder.server.insert;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.batch.LongVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.ReplaceColumns;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.pipeline.FingerprintHasher;
import io.cinder.load.push.PushService;
import io.cinder.protocol.metadata.Catalog;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.metadata.TableSnapshot;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.user.Privilege;
import io.cinder.query.QueryResult;
import io.cinder.query.StatementSnapshot;
import io.cinder.server.sql.QueryExecutor;
import io.cinder.server.sql.StatementContext;
import io.cinder.server.sql.StatementResult;
import io.cinder.sql.statement.CorrectionStatement;
import io.cinder.sql.statement.SqlText;
import io.cinder.storage.segment.BucketFunction;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Runs `DELETE` on a key table, as a load of tombstones for the keys that a query finds.
///
/// The tombstones rank at the snapshot of that query, as [ReplaceColumns] describes. So the statement never removes a
/// row that it has not read, and never conflicts with a load.
public record KeyDeleter(QueryExecutor queries, InsertExecutor inserts, PushService pushes) {
    /// Returns nothing unless the statement names a key table.
    public Optional<StatementResult> deleteKeys(CorrectionStatement.Delete statement, StatementContext context) {
        String databaseName = context.resolveDatabaseName(statement.table().databaseName());
        context.getAccount()
                .checkPrivilege(Privilege.ADMIN, databaseName, statement.table().name());
        Catalog catalog = context.readCatalog();
        TableDescriptor table = catalog.getTable(databaseName, statement.table().name());
        if (!table.getSchema().isKeyTable()) {
            return Optional.empty();
        }
        if (context.findTransaction(catalog).isPresent()) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "DELETE on a key table is not supported in a transaction; use autocommit, or INSERT the keys with __op = 1");
        }
        context.beginAudit();
        List<Column> columns = listRankedColumns(table.getSchema());
        String query = "SELECT %s FROM %s.%s WHERE (%s)"
                .formatted(
                        columns.stream()
                                .map(column -> SqlText.quoteIdentifier(column.name()))
                                .collect(Collectors.joining(", ")),
                        SqlText.quoteIdentifier(databaseName),
                        SqlText.quoteIdentifier(table.getName()),
                        statement.condition());
        var querySnapshot = new StatementSnapshot();
        try (QueryResult keys =
                queries.startQuery(query, context, /* storesResult= */ false, Set.of(), querySnapshot)) {
            TableSnapshot source = querySnapshot
                    .getSnapshot(List.of(table.id()), context::takeSnapshot)
                    .tables()
                    .get(table.id());
            if (source == null
                    || querySnapshot.hasMovedName(databaseName, table)
                    || !source.descriptor().getSchema().equals(table.getSchema())) {
                throw new CinderException(
                        ErrorCode.TRANSACTION_ABORTED,
                        "Table '%s.%s' was changed or dropped during the DELETE, which deleted nothing"
                                .formatted(databaseName, table.getName()));
            }
            List<String> fieldNames = Stream.concat(
                            columns.stream().map(Column::name), Stream.of(ReplaceColumns.POSITION_NAME))
                    .toList();
            // A retry finds other rows, so only the text identifies the statement.
            Fingerprint fingerprint = new FingerprintHasher("DELETE " + statement.condition()).getFingerprint();
            StatementResult result = inserts.pushBody(
                    databaseName,
                    table.getName(),
                    table.id(),
                    Objects.requireNonNullElseGet(statement.label(), () -> new Label("delete-" + UUID.randomUUID())),
                    null,
                    InsertExecutor.openBatches(keys, fieldNames, batch -> appendPositions(batch, source), fingerprint),
                    (request, body) -> {
                        body.setSourceTablets(listTabletIds(source));
                        return pushes.startPush(request, body);
                    },
                    context);
            context.getSession().getTransaction().recordImmediateChange();
            return Optional.of(result);
        }
    }

    /// Returns the key, and then the sequence column.
    private static List<Column> listRankedColumns(TableSchema schema) {
        return Stream.concat(
                        schema.sortColumnIds().stream()
                                .map(id -> schema.columns().get(schema.getColumnIndex(id))),
                        schema.findSequenceColumn().stream())
                .toList();
    }

    private static Set<TabletId> listTabletIds(TableSnapshot table) {
        return table.partitions().values().stream()
                .flatMap(partition -> partition.descriptor().tablets().stream())
                .map(TabletDescriptor::id)
                .collect(Collectors.toUnmodifiableSet());
    }

    private static ColumnBatch appendPositions(ColumnBatch keys, TableSnapshot table) {
        TableSchema schema = table.descriptor().getSchema();
        IntFunction<ColumnVector> keyVector =
                columnId -> keys.getVector(schema.sortColumnIds().indexOf(columnId));
        var positions = new LongVector(DataType.BIGINT, keys.getRowCount());
        long[] hashes = BucketFunction.computeHashes(
                Lists.transform(schema.hashColumnIds(), keyVector::apply), keys.getRowCount());
        Partitioning partitioning = schema.partitioning();
        for (int row = 0; row < keys.getRowCount(); row++) {
            long partitionKey = partitioning == null
                    ? Partitioning.DEFAULT_PARTITION_KEY
                    : partitioning.computeKey(
                            keyVector.apply(partitioning.columnId()).getObject(row));
            long[] versions =
                    requireNonNull(table.partitions().get(partitionKey)).tabletVersions();
            long version = versions[BucketFunction.scaleHash(hashes[row], versions.length)];
            checkState(
                    version > 0,
                    "A key of tableId=%s is in a tablet without rows",
                    table.descriptor().id());
            positions.getValues()[row] = -version;
        }
        return new ColumnBatch(
                Stream.concat(keys.getVectors().stream(), Stream.of(positions)).toList(), keys.getRowCount());
    }
}
