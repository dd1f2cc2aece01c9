package io.cinder.bench.workload;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.cinder.tools.support.Directories;
import io.cinder.tools.support.RemoteFileLoad;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/// Generated sales in files, which can be loaded into several tables. Closing it deletes the files.
public final class SalesFiles implements AutoCloseable {
    private static final int BATCH_BYTES = 50_000_000;

    /// Files of several splits each, so that finding record boundaries is part of the measurement.
    private static final int MAX_BATCHES_PER_FILE = 10;

    /// A tenth of the data is then a whole number of files.
    private static final int MIN_FILE_COUNT = 10;

    private record SalesFile(Path path, long sizeBytes, List<BatchTotals> totals) {}

    private final Path directory;
    private final List<SalesFile> files;

    public SalesFiles(Path directory, long totalBytes, long seed) {
        this.directory = directory;
        long fileBytes = Math.min(totalBytes / MIN_FILE_COUNT, (long) MAX_BATCHES_PER_FILE * BATCH_BYTES);
        int batchCount = (int) Math.ceilDiv(fileBytes, BATCH_BYTES);
        var generator = new SalesGenerator(seed, BodyFormat.CSV, (int) (fileBytes / batchCount));
        files = LongStream.range(0, totalBytes / fileBytes)
                .parallel()
                .mapToObj(fileIndex -> writeFile(
                        directory.resolve("sales-" + fileIndex + ".csv"),
                        generator,
                        fileIndex * batchCount,
                        batchCount))
                .toList();
    }

    public int getFileCount() {
        return files.size();
    }

    /// Loads the first `fileCount` files, and returns their size in megabytes. Later queries are checked against
    /// them.
    public double loadInto(SalesDatabase database, SalesTable table, int fileCount) {
        List<SalesFile> loaded = files.subList(0, fileCount);
        List<BatchTotals> totals =
                loaded.stream().flatMap(file -> file.totals().stream()).toList();
        totals.forEach(table::recordSent);
        var job = new RemoteFileLoad(database.getClient(), database.getName(), "files-" + table.getName());
        job.submit(
                table.getName(),
                loaded.stream().map(file -> "file://" + file.path()).toList(),
                Map.of(),
                Map.of());
        RemoteFileLoad.Status status = job.waitUntilEnded(_ -> {});
        checkState(status.isFinished(), "The file load failed: %s", status.errorMessage());
        totals.forEach(table::recordAcknowledged);
        return loaded.stream().mapToDouble(SalesFile::sizeBytes).sum() / 1e6;
    }

    @Override
    public void close() {
        Directories.deleteTree(directory);
    }

    private static SalesFile writeFile(Path path, SalesGenerator generator, long firstBatchIndex, int batchCount) {
        List<BatchTotals> totals = new ArrayList<>();
        try {
            Files.createDirectories(requireNonNull(path.getParent()));
            try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                for (int index = 0; index < batchCount; index++) {
                    try (SalesBatch batch = generator.generateBatch(firstBatchIndex + index)) {
                        for (ByteBuffer body = batch.getBody(); body.hasRemaining(); ) {
                            file.write(body);
                        }
                        totals.add(batch.getTotals());
                    }
                }
                // Otherwise the kernel would write the files back during the measurement.
                file.force(false);
                return new SalesFile(path, file.size(), totals);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
