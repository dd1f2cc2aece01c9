package io.cinder.format.parquet;

import dev.hardwood.AbstractOutputFile;
import dev.hardwood.HardwoodContext;
import dev.hardwood.writer.ColumnEncoding;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/// Writes column batches as one Parquet file, on the calling thread. An abandoned writer holds only heap memory.
public final class ParquetWriter {
    /// The library's buffers of a column, and its copy of a value apart from the bytes of a string.
    private static final long BYTES_PER_COLUMN = 8 << 10;

    private static final long BYTES_PER_VALUE = 32;

    public enum Codec {
        UNCOMPRESSED,
        SNAPPY,
        GZIP,
        ZSTD,
        LZ4
    }

    @FunctionalInterface
    public interface Sink {
        /// Consumes all of `bytes`.
        void write(ByteBuffer bytes) throws IOException;
    }

    private final List<DataType.Field> columns;
    private final long rowGroupBytes;
    private final ParquetFileWriter writer;
    private long sizeBytes;
    private long rowCount;
    private long inputBytes;

    /// @param rowGroupBytes the memory of buffered values at which a row group ends
    public ParquetWriter(List<DataType.Field> columns, Codec codec, long rowGroupBytes, Sink sink) throws IOException {
        this.columns = columns;
        this.rowGroupBytes = rowGroupBytes;
        WriterConfig.Builder config = WriterConfig.builder()
                .rowGroupBufferTargetBytes(rowGroupBytes)
                .compression(
                        switch (codec) {
                            case UNCOMPRESSED -> Compression.uncompressed();
                            case SNAPPY -> Compression.snappy();
                            case GZIP -> Compression.gzip();
                            case ZSTD -> Compression.zstd();
                            case LZ4 -> Compression.lz4Raw();
                        });
        // These are mostly distinct, so the trial of a dictionary would take an eighth of the time, and lose.
        columns.stream()
                .filter(column ->
                        column.type().kind() == TypeKind.BIGINT || column.type().kind() == TypeKind.DATETIME)
                .forEach(column -> config.columnEncoding(column.name(), ColumnEncoding.PLAIN));
        var file = new AbstractOutputFile("the export") {
            @Override
            protected void doWrite(ByteBuffer data) throws IOException {
                sizeBytes += data.remaining();
                sink.write(data);
            }
        };
        writer = ParquetFileWriter.create(
                file, OutputSchema.createSchema(columns), HardwoodContext.create(0), config.build());
    }

    /// Throws unless readers that ignore case can tell the columns apart.
    public static void checkColumnNames(List<String> names) {
        Set<String> seenNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (String name : names) {
            if (name.isEmpty() || !seenNames.add(name)) {
                throw new CinderException(
                        ErrorCode.INVALID_QUERY,
                        "Each column of a Parquet file needs its own name; give '%s' an alias with AS".formatted(name));
            }
        }
    }

    /// @param reserveMemory first gets the bytes that the writer needs at most during this call
    public void writeBatch(ColumnBatch batch, LongConsumer reserveMemory) throws IOException {
        long batchBytes = BYTES_PER_VALUE * columns.size() * batch.getRowCount()
                + Arrays.stream(batch.sumStringLengthsByRow()).sum();
        inputBytes += batchBytes;
        reserveMemory.accept(columns.size() * BYTES_PER_COLUMN + 2 * Math.min(inputBytes, rowGroupBytes) + batchBytes);
        writer.columnWriter().writeBatch(target -> {
            var output = new OutputBatch(target);
            for (int index = 0; index < columns.size(); index++) {
                output.addColumn(columns.get(index).name(), batch.getVector(index), batch.getRowCount());
            }
        });
        rowCount += batch.getRowCount();
    }

    /// Writes the last row group and the footer.
    public void finish() throws IOException {
        writer.close();
    }

    /// Returns the bytes that the sink has received.
    public long getSizeBytes() {
        return sizeBytes;
    }

    public long getRowCount() {
        return rowCount;
    }
}
