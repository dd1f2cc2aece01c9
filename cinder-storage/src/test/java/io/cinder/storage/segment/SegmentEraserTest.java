package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SegmentEraserTest {
    private static final TableSchema SCHEMA = new TableSchema(
            1,
            List.of(new Column(0, "id", DataType.BIGINT, false), new Column(1, "note", DataType.STRING, true)),
            List.of(0),
            List.of(0),
            1,
            null,
            /* hasSharedTablets= */ true);

    @Test
    void storesNoAddedColumn() {
        TableSchema altered = SCHEMA.dropColumn(1).addColumn(new Column(0, "amount", DataType.BIGINT, true, "7"));

        Segment exported =
                exportWithoutFirstRow(altered, writeOneRowGroup(List.of(List.of(1L, "a"), List.of(2L, "b"))));

        assertThat(exported.getChunkSizeBytes(0, altered.columns().getLast())).isZero();
        assertThat(exported.getChunkSizeBytes(0, SCHEMA.columns().getLast())).isZero();
        assertThat(RandomTable.readRows(exported, altered.columns())).isEqualTo(List.of(List.of(2L, 7L)));
    }

    @Test
    void storesSharedStringsOnce() {
        var random = new Random(1);
        List<String> notes = Stream.generate(() -> new BigInteger(32_000, random).toString(16))
                .limit(300)
                .toList();
        List<List<Object>> rows = IntStream.range(0, 5_000)
                .mapToObj(index -> List.<Object>of((long) index, notes.get(index % notes.size())))
                .toList();
        Segment input = writeOneRowGroup(rows);

        Segment exported = exportWithoutFirstRow(SCHEMA, input);

        assertThat(exported.getSizeBytes()).isLessThan(input.getSizeBytes() + 1_000);
        assertThat(RandomTable.readRows(exported, SCHEMA.columns())).isEqualTo(rows.subList(1, rows.size()));
    }

    /// Like a merge with a [MergedDictionary], this does not limit the bytes of the strings.
    private static Segment writeOneRowGroup(List<List<Object>> rows) {
        SortedBatch sorted = new RowSorter()
                .sortRows(
                        SCHEMA,
                        RandomTable.createBatch(SCHEMA, rows),
                        List.of(),
                        IntStream.range(0, rows.size()).toArray(),
                        rows.size(),
                        _ -> false);
        var rowGroup = new RowGroup(0, rows.size(), new int[2], new int[2], new int[2]);
        var output = new ByteWriter();
        var writer = new SegmentWriter(output);
        writer.startSegment();
        writer.encodeRowGroups(SCHEMA, sorted, List.of(rowGroup), _ -> null);
        writer.writeRowGroup(SCHEMA, sorted, rowGroup);
        writer.finishSegment(SCHEMA, SCHEMA.columns(), List.of(), /* minSnapshot= */ 0);
        return Segment.open(SegmentSource.of(ByteBuffer.wrap(output.copyContents())))
                .bindVersion(1, new TransactionId(1));
    }

    private static Segment exportWithoutFirstRow(TableSchema schema, Segment input) {
        return Segment.open(SegmentSource.of(new SegmentEraser(schema, input)
                .exportSegment(VersionSet.ALL, _ -> DeleteVector.of(0), id -> id, Integer.MAX_VALUE)
                .orElseThrow()));
    }
}
