package io.cinder.bench.compare;

import static io.cinder.bench.compare.TableShape.SALES;

import java.util.List;
import java.util.stream.IntStream;

/// One row of the comparison.
///
/// @param salesBatchBytes the size of the sales CSV from which each batch is derived
record Workload(String name, TableShape shape, FileEncoding encoding, int salesBatchBytes, int batchCount) {
    private static final int KB = 1_000;
    private static final int MB = 1_000_000;

    /// The same rows take this many times more bytes as JSON than as CSV.
    private static final double JSON_TO_CSV_RATIO = 2.72;

    static final List<Workload> ALL = List.of(
            new Workload("csv-64kb", SALES, FileEncoding.CSV, 64 * KB, 1_500),
            new Workload("csv-1mb", SALES, FileEncoding.CSV, MB, 960),
            new Workload("csv-10mb", SALES, FileEncoding.CSV, 10 * MB, 96),
            new Workload("csv-50mb", SALES, FileEncoding.CSV, 50 * MB, 20),
            ofJson("json-64kb", 64 * KB, 1_500),
            ofJson("json-1mb", MB, 960),
            ofJson("json-10mb", 10 * MB, 96),
            ofJson("json-50mb", 50 * MB, 20),
            new Workload("200-columns", SALES.withColumns(createMeasures(186, "%s")), FileEncoding.CSV, MB, 40),
            ofShape(
                    "long-strings",
                    SALES.withColumn(
                            "url",
                            "VARCHAR(255)",
                            "'https://shop.example/' || category || '/' || sku || '?session=' || sha256(uuid()::VARCHAR)"),
                    FileEncoding.CSV),
            ofShape(
                    "uuid-key",
                    SALES.withColumn("event_id", "VARCHAR(36)", "uuid()").withSortKey("event_id"),
                    FileEncoding.CSV),
            ofShape(
                    "mostly-null",
                    SALES.withColumns(createMeasures(40, "CASE WHEN random() < 0.05 THEN %s END")),
                    FileEncoding.CSV),
            ofShape(
                    "decimal-38",
                    SALES.withColumn(
                            "balance",
                            "DECIMAL(38,10)",
                            "hash(receipt_id, line_no) || '.' || (hash(sku) % 10000000000)"),
                    FileEncoding.CSV),
            ofShape("quoted-crlf", SALES, FileEncoding.QUOTED_CRLF_CSV),
            ofShape(
                    "json-reordered",
                    SALES.withColumn("note", "VARCHAR(64)", "'\"' || category || '\"' || chr(9) || sku"),
                    FileEncoding.REORDERED_JSON),
            ofShape("gzip", SALES, FileEncoding.GZIP_CSV),
            ofShape("zstd", SALES, FileEncoding.ZSTD_CSV),
            ofShape("parquet", SALES, FileEncoding.PARQUET),
            ofShape("256-buckets", SALES.withBuckets("receipt_id", 256), FileEncoding.CSV),
            ofShape("hot-bucket", SALES.withBuckets("sale_date", 32), FileEncoding.CSV),
            ofShape(
                    "30-partitions",
                    SALES.withColumn(
                                    "sale_date",
                                    "DATE",
                                    "sale_date - CASE WHEN receipt_id % 5 = 0 THEN (hash(receipt_id) % 30)::INT ELSE 0 END")
                            .withDatePartitions(),
                    FileEncoding.CSV),
            new Workload("200-tables", SALES.withTableCount(200), FileEncoding.CSV, MB, 800));

    private static Workload ofJson(String name, int batchBytes, int batchCount) {
        return new Workload(name, SALES, FileEncoding.JSON, (int) (batchBytes / JSON_TO_CSV_RATIO), batchCount);
    }

    private static Workload ofShape(String name, TableShape shape, FileEncoding encoding) {
        return new Workload(name, shape, encoding, 4 * MB, 96);
    }

    /// Returns integer columns of different ranges. `template` wraps each one's expression.
    private static List<WorkloadColumn> createMeasures(int count, String template) {
        return IntStream.range(0, count)
                .mapToObj(index -> new WorkloadColumn(
                        "measure_" + index,
                        "INT",
                        true,
                        template.formatted("hash(receipt_id * 16 + line_no + %d) %% %d"
                                .formatted(index * 1_000_003L, 10L << (index % 16)))))
                .toList();
    }

    /// Returns the workload with `factor` times as many batches.
    Workload scaleBatchCount(double factor) {
        return new Workload(name, shape, encoding, salesBatchBytes, (int) Math.ceil(factor * batchCount));
    }

    boolean isPlainSales() {
        return shape.equals(SALES) && encoding == FileEncoding.CSV;
    }
}
