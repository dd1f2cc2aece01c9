package io.cinder.bench.compare;

import io.cinder.bench.workload.BodyFormat;
import io.cinder.bench.workload.SalesBatch;
import io.cinder.bench.workload.SalesGenerator;
import io.cinder.bench.workload.SalesTotal;
import io.cinder.tools.support.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/// The input of one workload: new sales batches, converted by DuckDB to the workload's columns and encoding.
final class BatchFiles implements AutoCloseable {
    private static final int KEY_ORDER_COUNT = 8;

    private final Path directory;
    private final List<Path> files = new ArrayList<>();
    private long sizeBytes;
    private final SalesTotal totals;

    BatchFiles(Workload workload, long seed, Engine duckDb) throws IOException {
        directory = Files.createTempDirectory("cinder-batches-");
        var generator = new SalesGenerator(seed, BodyFormat.CSV, workload.salesBatchBytes());
        IntStream.range(0, workload.batchCount()).parallel().forEach(index -> writeSalesFile(generator, index));
        totals = duckDb.readTotal(formatSalesReader(getSalesFile("*")));
        for (int index = 0; index < workload.batchCount(); index++) {
            Path salesFile = getSalesFile(Integer.toString(index));
            Path file = directory.resolve(index + "." + workload.encoding().fileExtension);
            if (workload.isPlainSales()) {
                Files.move(salesFile, file);
            } else {
                duckDb.executeStatement("COPY (%s) TO %s (%s)"
                        .formatted(
                                formatQuery(workload, formatSalesReader(salesFile)),
                                quotePath(file),
                                workload.encoding().copyOptions));
                Files.delete(salesFile);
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

    private Path getSalesFile(String suffix) {
        return directory.resolve("sales-" + suffix + ".csv");
    }

    private void writeSalesFile(SalesGenerator generator, int batchIndex) {
        try (SalesBatch batch = generator.generateBatch(batchIndex);
                FileChannel file = FileChannel.open(
                        getSalesFile(Integer.toString(batchIndex)),
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.WRITE)) {
            ByteBuffer body = batch.getBody();
            while (body.hasRemaining()) {
                file.write(body);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static String formatSalesReader(Path file) {
        return DuckDbEngine.formatReader(TableShape.SALES, FileEncoding.CSV, file);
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
