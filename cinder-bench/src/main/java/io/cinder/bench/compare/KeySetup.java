package io.cinder.bench.compare;

import io.cinder.bench.history.ChangeGenerator;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/// How one engine keeps the current row of each key of a [ChangeGenerator].
enum KeySetup {
    CINDER(3),
    /// Stores one copy, as the peers do.
    CINDER_SINGLE(1),
    CLICKHOUSE(1),
    DUCKDB(1);

    private static final String TABLE = "orders";
    private static final String PEER_COLUMNS =
            "id BIGINT, revision INT, amount INT, store_id INT, status %s, reference VARCHAR, is_deleted %s";

    final int replicaCount;

    KeySetup(int replicaCount) {
        this.replicaCount = replicaCount;
    }

    void createTable(Engine engine, int bucketCount) {
        engine.executeStatement(
                switch (this) {
                    case CINDER, CINDER_SINGLE -> ChangeGenerator.formatCreateTable(TABLE, bucketCount, replicaCount);
                    case CLICKHOUSE ->
                        "CREATE TABLE %s (%s) ENGINE = ReplacingMergeTree(revision, is_deleted) ORDER BY id SETTINGS %s"
                                .formatted(
                                        TABLE,
                                        PEER_COLUMNS.formatted("LowCardinality(String)", "UInt8"),
                                        ClickHouseEngine.TABLE_SETTINGS);
                    case DUCKDB ->
                        "CREATE TABLE %s (%s, PRIMARY KEY (id))"
                                .formatted(TABLE, PEER_COLUMNS.formatted("VARCHAR", "TINYINT"));
                });
    }

    /// Returns once the batch is durable and visible.
    ///
    /// @param file is overwritten with the batch, for a peer
    void loadBatch(Engine engine, ChangeGenerator generator, int batchIndex, Path file) throws IOException {
        if (engine instanceof CinderEngine cinder) {
            cinder.sendRequest(generator.createPush(cinder.getDatabaseName(), TABLE, batchIndex));
            return;
        }
        try (FileChannel channel = FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            channel.write(generator.createPush("", TABLE, batchIndex).body());
        }
        String path = BatchFiles.quotePath(file);
        engine.executeStatement(
                this == CLICKHOUSE
                        ? "INSERT INTO %s FROM INFILE %s SETTINGS insert_deduplication_token = '%s' FORMAT CSV"
                                .formatted(TABLE, path, generator.formatLabel(batchIndex))
                        : formatUpsert(path, /* repeatsKeys= */ batchIndex >= 0));
    }

    /// Returns a query of the current rows that satisfy `condition`.
    String formatQuery(String selectList, String condition, String lastClauses) {
        String source = switch (this) {
            case CINDER, CINDER_SINGLE -> "WHERE";
            case CLICKHOUSE -> "FINAL WHERE";
            case DUCKDB -> "WHERE is_deleted = 0 AND";
        };
        return "SELECT %s FROM %s %s %s %s".formatted(selectList, TABLE, source, condition, lastClauses);
    }

    /// A deleted key keeps its row, so that a late change does not bring it back.
    private static String formatUpsert(String path, boolean repeatsKeys) {
        String rows = """
                read_csv(%s, header = false, auto_detect = false, columns = {id: 'BIGINT', revision: 'INT', amount: 'INT', \
                store_id: 'INT', status: 'VARCHAR', reference: 'VARCHAR', is_deleted: 'TINYINT'})""".formatted(path);
        return !repeatsKeys ? "INSERT INTO %s SELECT * FROM %s".formatted(TABLE, rows) : """
                INSERT INTO %1$s SELECT * EXCLUDE (line) FROM (SELECT *, row_number() OVER () AS line FROM %2$s) \
                QUALIFY row_number() OVER (PARTITION BY id ORDER BY revision DESC, line DESC) = 1 \
                ON CONFLICT (id) DO UPDATE SET revision = excluded.revision, amount = excluded.amount, \
                store_id = excluded.store_id, status = excluded.status, reference = excluded.reference, \
                is_deleted = excluded.is_deleted WHERE excluded.revision >= %1$s.revision""".formatted(TABLE, rows);
    }
}
