package io.cinder.bench.compare;

import io.cinder.bench.workload.BodyFormat;
import io.cinder.bench.workload.SalesBatch;
import io.cinder.bench.workload.SalesGenerator;
import io.cinder.bench.workload.SalesTotal;
import io.cinder.tools.support.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;

/// The input of one workload: new sales batches, converted by DuckDB to the workload's columns and encoding.
final class BatchFiles implements AutoCloseable {
    private static final int KEY_ORDER_COUNT = 8;

    private final Path directory;
    private final List<Path> files = new ArrayList<>();
    private long sizeBytes;
    private SalesTotal totals = SalesTotal.ZERO;

    BatchFiles(Workload workload, long seed, Engine duckDb) throws IOException {
        directory = Files.createTempDirectory("cinder-batches-");
        var generator = new SalesGenerator(seed, BodyFormat.CSV, workload.salesBatchBytes());
        Path salesFile = directory.resolve("sales.csv");
        String salesReader = DuckDbEngine.formatReader(TableShape.SALES, FileEncoding.CSV, salesFile);
        for (int index = 0; index < workload.batchCount(); index++) {
            try (SalesBatch batch = generator.generateBatch(index)) {
                byte[] body = new byte[batch.getBody().remaining()];
                batch.getBody().get(body);
                Files.write(salesFile, body);
            }
            totals = totals.plus(duckDb.readTotal(salesReader));
            Path file = directory.resolve(index + "." + workload.encoding().fileExtension);
            if (workload.isPlainSales()) {
                Files.move(salesFile, file);
            } else {
                duckDb.executeStatement("COPY (%s) TO %s (%s)"
                        .formatted(
                                formatQuery(workload, salesReader), quotePath(file), workload.encoding().copyOptions));
            }
            files.add(file);
            sizeBytes += Files.size(file);
        }
    }

    static String quotePath(Path file) {
        return "'" + file.toString().replace("'", "''") + "'";
    }

    static ByteBuffer readFile(Path file) {
        try {
            return com.google.common.io.Files.map(file.toFile()).load();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /// `batchIndex` wraps around.
    Path getFile(int batchIndex) {
        return files.get(batchIndex % files.size());
    }

    double getMegabytes() {
        return sizeBytes / 1e6;
    }

    SalesTotal getTotals() {
        return totals;
    }

    @Override
    public void close() {
        Directories.deleteTree(directory);
    }

    private static String formatQuery(Workload workload, String salesReader) {
        String query = "SELECT %s FROM %s"
                .formatted(
                        workload.shape().formatColumns(column -> column.expression() + " AS " + column.name()),
                        salesReader);
        if (workload.encoding() != FileEncoding.REORDERED_JSON) {
            return query;
        }
        List<String> members = new ArrayList<>(workload.shape().columns().stream()
                .map(column -> "'%1$s', %1$s".formatted(column.name()))
                .toList());
        var choice = new StringJoiner(" ", "CASE hash(receipt_id, line_no) % " + KEY_ORDER_COUNT + " ", " END");
        for (int order = 0; order < KEY_ORDER_COUNT; order++) {
            Collections.shuffle(members, new Random(order));
            choice.add("WHEN %d THEN json_object(%s)".formatted(order, String.join(", ", members)));
        }
        return "SELECT %s FROM (%s)".formatted(choice, query);
    }
}
