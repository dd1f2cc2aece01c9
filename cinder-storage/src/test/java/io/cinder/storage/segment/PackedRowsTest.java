package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
    private final BatchEncoder encoder = new BatchEncoder();

    @Test
    void givesTheSegmentsOfOneLargeBatch() {
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(seed);
            var table = new RandomTable(random);
            List<List<Object>> rows =
                    new ArrayList<>(table.generateRows(random.nextInt(1, seed % 3 == 0 ? 5_000 : 100)));
            if (random.nextBoolean()) {
                // Ranges then grow with each batch, and NULLs precede the first value.
                rows.sort(table.getRowOrder());
            }
            assertEqualSegments(table.getSchema(), rows, random.nextInt(1, seed % 2 == 0 ? 1_500 : 40), seed);
        }
    }

    @Test
    void givesEqualSegmentsForEveryBitWidthAndSeveralRowGroups() {
        var random = new Random(1);
        List<Column> columns = IntStream.range(0, Long.SIZE)
                .mapToObj(id -> new Column(id, "c" + id, DataType.BIGINT, true))
                .toList();
        var schema = new TableSchema(0, columns, List.of(3, 20), List.of(12), 8, null, /* hasSharedTablets= */ true);
        List<List<Object>> rows = IntStream.range(0, RowGroup.getMaxRowCount(Long.SIZE) + 1_001)
                .mapToObj(_ -> IntStream.range(0, Long.SIZE)
                        .<Object>mapToObj(id -> id % 5 == 0 && random.nextBoolean() ? null : random.nextLong() >> ~id)
                        .toList())
                .toList();

        List<EncodedSegment> segments = assertEqualSegments(schema, rows, 1_000, 1);

        assertThat(RandomTable.readRows(
                        Segment.open(SegmentSource.of(segments.getFirst().bytes())), columns))
                .hasSameSizeAs(rows)
                .satisfies(actual ->
                        assertThat(new HashSet<>(actual).containsAll(rows)).isTrue());
    }

    @Test
    void separatesPartitionsThatFirstAppearInLaterBatches() {
        var schema = new TableSchema(
                0,
                List.of(new Column(0, "id", DataType.INT, false), new Column(1, "day", DataType.DATE, true)),
                List.of(0),
                List.of(0),
                4,
                new Partitioning(1, PartitionUnit.DAY),
                /* hasSharedTablets= */ true);
        List<List<Object>> rows = IntStream.range(0, 400)
                .mapToObj(row -> Arrays.<Object>asList(-row, row == 390 ? null : LocalDate.ofEpochDay(row / 100 % 3)))
                .toList();

        assertThat(assertEqualSegments(schema, rows, 50, 0)).hasSize(4);
    }

    private List<EncodedSegment> assertEqualSegments(
            TableSchema schema, List<List<Object>> rows, int batchRowCount, int seed) {
        List<EncodedSegment> expected = encoder.encodeBatch(schema, RandomTable.createBatch(schema, rows));

        encoder.startRows();
        ColumnBatch batch = ColumnBatch.create(schema.getColumnTypes(), 0);
        for (List<List<Object>> batchRows : Lists.partition(rows, batchRowCount)) {
            batch.clearRows();
            batchRows.forEach(batch::addRow);
            encoder.appendBatch(schema, batch);
        }

        assertThat(encoder.encodeAppendedRows(schema, _ -> {}))
                .as("seed %d", seed)
                .isEqualTo(expected);
        Set<Integer> columnIndexes =
                IntStream.range(0, schema.columns().size()).boxed().collect(Collectors.toSet());
        ColumnBatch unpacked = encoder.unpackRows(schema, columnIndexes);
        List<List<Object>> storedRows = expected.stream()
                .flatMap(segment ->
                        RandomTable.readRows(Segment.open(SegmentSource.of(segment.bytes())), schema.columns())
                                .stream())
                .toList();
        assertThat(IntStream.range(0, unpacked.getRowCount())
                        .mapToObj(unpacked::getRow)
                        .toList()
                        .equals(storedRows))
                .as("seed %d", seed)
                .isTrue();
        return expected;
    }
}
