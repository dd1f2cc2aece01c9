package io.cinder.bench.compare;

import java.util.Map;

/// How the batch files of a workload are written, and the options with which each engine reads them.
enum FileEncoding {
    CSV("csv", "csv", "CSV", "FORMAT csv, HEADER false, NULLSTR '\\N'"),
    QUOTED_CRLF_CSV("csv", "csv", "CSV", "FORMAT csv, HEADER false, NULLSTR '\\N', FORCE_QUOTE *, NEW_LINE '\\r\\n'"),
    GZIP_CSV("csv.gz", "csv", "CSV", "FORMAT csv, HEADER false, NULLSTR '\\N', COMPRESSION gzip"),
    ZSTD_CSV("csv.zst", "csv", "CSV", "FORMAT csv, HEADER false, NULLSTR '\\N', COMPRESSION zstd"),
    JSON("json", "json", "JSONEachRow", "FORMAT json"),
    /// Each row has one of several key orders. DuckDB writes the prepared lines as unquoted CSV.
    REORDERED_JSON("json", "json", "JSONEachRow", "FORMAT csv, HEADER false, QUOTE '', ESCAPE ''"),
    PARQUET("parquet", "parquet", "Parquet", "FORMAT parquet");

    final String fileExtension;
    final String format;
    final String clickHouseFormat;
    final String copyOptions;

    FileEncoding(String fileExtension, String format, String clickHouseFormat, String copyOptions) {
        this.fileExtension = fileExtension;
        this.format = format;
        this.clickHouseFormat = clickHouseFormat;
        this.copyOptions = copyOptions;
    }

    Map<String, String> getPushHeaders() {
        return switch (this) {
            case GZIP_CSV -> Map.of("format", format, "compress_type", "gzip");
            case ZSTD_CSV -> Map.of("format", format, "compress_type", "zstd");
            case CSV, QUOTED_CRLF_CSV, JSON, REORDERED_JSON, PARQUET -> Map.of("format", format);
        };
    }
}
