package io.cinder.bench.stress;

import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// The tables of a run. Every push has the fields `id`, `day` and `name`.
enum StressTable {
    /// Gets the small pushes and the dashboard queries that run throughout.
    LIVE,
    /// Is filled once, for large queries.
    JOINED,
    BULK,
    WIDE,
    PADDED,
    PARTITIONED;

    static final String DATABASE = "stress";

    static final int EXTRA_COLUMN_COUNT = 99;

    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    String formatCreateStatement(int replicaCount) {
        String extraColumns = IntStream.range(0, this == WIDE || this == PADDED ? EXTRA_COLUMN_COUNT : 0)
                .mapToObj(index -> ", extra_%d %s".formatted(index, this == WIDE ? "BIGINT" : "STRING"))
                .collect(Collectors.joining());
        String layout = switch (this) {
            case LIVE, JOINED, BULK, PADDED -> "DISTRIBUTED BY HASH (id) BUCKETS 8";
            case WIDE -> "PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH (id) BUCKETS 32";
            case PARTITIONED -> "PARTITION BY date_trunc('day', day) DISTRIBUTED BY HASH (id) BUCKETS 4";
        };
        return "CREATE TABLE %s (id BIGINT, day DATE NOT NULL, name STRING%s) DUPLICATE KEY (id) %s PROPERTIES ('replication_num' = '%d')"
                .formatted(getName(), extraColumns, layout, replicaCount);
    }
}
