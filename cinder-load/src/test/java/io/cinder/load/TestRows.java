package io.cinder.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinder.core.batch.LongVector;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.EncodedSegment;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/// A table with daily partitions and four buckets, and CSV input for it.
public final class TestRows {
    private static final Column ID_COLUMN = new Column(0, "id", DataType.BIGINT, false);

    public static final TableDefinition TABLE = new TableDefinition(
            "events",
            new TableSchema(
                    1,
                    List.of(
                            ID_COLUMN,
                            new Column(1, "day", DataType.DATE, false),
                            new Column(2, "note", DataType.STRING, true)),
                    List.of(0),
                    List.of(0),
                    4,
                    new Partitioning(1, PartitionUnit.DAY)),
            3,
            Map.of());

    private TestRows() {}

    /// Returns rows with IDs from 0, in two partitions. Each row has two lines, because its note contains a line break.
    public static String formatCsv(int rowCount) {
        var text = new StringBuilder();
        for (int id = 0; id < rowCount; id++) {
            text.append(id)
                    .append(",2027-01-0")
                    .append(1 + id % 2)
                    .append(",\"note\n")
                    .append(Long.toHexString(id * 0x9E3779B97F4A7C15L))
                    .append("\"\n");
        }
        return text.toString();
    }

    public static byte[] createCsv(int rowCount) {
        return formatCsv(rowCount).getBytes(UTF_8);
    }

    public static byte[] compressBytes(byte[] bytes) {
        var output = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(output)) {
            gzip.write(bytes);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return output.toByteArray();
    }

    public static long[] readSortedIds(List<EncodedSegment> segments) {
        return segments.stream()
                .flatMapToLong(segment -> {
                    ColumnChunk chunk =
                            Segment.open(SegmentSource.of(segment.bytes())).readChunk(0, ID_COLUMN);
                    var ids = new LongVector(ID_COLUMN.type(), chunk.getRowCount());
                    chunk.decodeRows(0, chunk.getRowCount(), ids);
                    return Arrays.stream(ids.getValues(), 0, chunk.getRowCount());
                })
                .sorted()
                .toArray();
    }
}
