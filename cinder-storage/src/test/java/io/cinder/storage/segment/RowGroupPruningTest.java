package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowGroupPruningTest {
    private static final Column STORE = new Column(0, "store", DataType.BIGINT, false);
    private static final Column RECEIPT = new Column(1, "receipt", DataType.BIGINT, false);
    private static final int ROW_GROUP_ROW_COUNT = 65_536;
    private static final int ROW_GROUP_COUNT = 3;

    @Test
    void keepsRowGroupOfEveryStoredKey() {
        for (int seed = 0; seed < 60; seed++) {
            var random = new Random(seed);
            var table = new RandomTable(random);
            TableSchema schema = table.getSchema().withSharedTablets(true);
            List<ByteBuffer> loads = new ArrayList<>();
            for (int remaining = 1 + seed % 2; remaining > 0; remaining--) {
                loads.add(encodeRows(schema, table.generateRows(random.nextInt(1, seed % 15 == 1 ? 60_000 : 2_000))));
            }
            Segment segment = Segment.open(SegmentSource.of(
                    new SegmentMerger().mergeInMemory(schema, loads).getFirst()));

            List<List<Object>> rows = RandomTable.readRows(segment, schema.columns());
            for (int index = 0, firstRow = 0; index < segment.getRowGroupCount(); index++) {
                int rowCount = segment.getRowCount(index);
                for (int sample = 0; sample <= 100; sample++) {
                    assertSelected(schema, segment, index, rows.get(firstRow + sample * (rowCount - 1) / 100));
                }
                firstRow += rowCount;
            }
        }
    }

    @Test
    void selectsOnlyRowGroupsThatOverlapKeyRange() {
        Segment segment = Segment.open(SegmentSource.of(encodeReceipts(1)));

        assertThat(segment.selectRowGroups(List.of(KeyRange.of(STORE, 65_536L, 131_071L))).stream())
                .containsExactly(1);
        assertThat(segment.selectRowGroups(List.of(KeyRange.of(STORE, 131_071L, null))).stream())
                .containsExactly(1, 2);
        assertThat(segment.selectRowGroups(List.of(KeyRange.of(STORE, null, -1L))).stream())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 32, 256})
    void readsAboutOneBucketForAbsentKey(int bucketCount) {
        Segment segment = Segment.open(SegmentSource.of(encodeReceipts(bucketCount)));

        double meanRowGroupCount = LongStream.rangeClosed(1, 20_000)
                .map(receipt -> BucketFunction.computeHash(List.of(RECEIPT.type()), List.of(receipt)))
                .map(hash -> segment.readRowGroupsWithHashes(new long[] {hash}).cardinality())
                .average()
                .orElseThrow();

        assertThat(meanRowGroupCount / ROW_GROUP_COUNT).isLessThan(1.25 / bucketCount);
    }

    @Test
    void detectsCorruptIndexPage() {
        ByteBuffer bytes = encodeReceipts(32);
        int position = bytes.remaining() - 10_000;
        bytes.put(position, (byte) (bytes.get(position) ^ 1));

        assertThatThrownBy(Segment.open(SegmentSource.of(bytes))::verifyChecksums)
                .hasMessageContaining("hash index");
    }

    @Test
    void mergesIntoSingleBucketFormatOnlyIfEveryInputHasIt() {
        TableSchema shared = createSchema(1);
        TableSchema unshared = shared.withSharedTablets(false);
        ByteBuffer oldSegment = encodeRows(unshared, List.of(List.of(1L, 1L)));
        ByteBuffer newSegment = encodeRows(shared, List.of(List.of(2L, 2L)));

        assertThat(hasOnlyTabletBucketAfterMerge(shared, oldSegment, oldSegment))
                .isTrue();
        assertThat(hasOnlyTabletBucketAfterMerge(unshared, oldSegment, newSegment))
                .isFalse();
    }

    private static boolean hasOnlyTabletBucketAfterMerge(TableSchema schema, ByteBuffer... inputs) {
        return Segment.open(SegmentSource.of(new SegmentMerger()
                        .mergeInMemory(schema, List.of(inputs))
                        .getFirst()))
                .hasOnlyTabletBucket();
    }

    private static void assertSelected(TableSchema schema, Segment segment, int rowGroupIndex, List<Object> row) {
        List<KeyRange> ranges = schema.columns().stream()
                .filter(column -> row.get(column.id()) != null)
                .map(column -> KeyRange.of(column, row.get(column.id()), row.get(column.id())))
                .toList();
        assertThat(segment.selectRowGroups(ranges).get(rowGroupIndex)).isTrue();
        List<Integer> columnIds = segment.getIndexedColumnIds();
        if (!columnIds.isEmpty()) {
            long hash = BucketFunction.computeHash(
                    Lists.transform(columnIds, schema.getColumnTypes()::get), Lists.transform(columnIds, row::get));
            assertThat(segment.readRowGroupsWithHashes(new long[] {hash}).get(rowGroupIndex))
                    .isTrue();
        }
    }

    private static TableSchema createSchema(int bucketCount) {
        return new TableSchema(1, List.of(STORE, RECEIPT), List.of(0), List.of(1), bucketCount, null, true);
    }

    /// Store N has receipt -N.
    private static ByteBuffer encodeReceipts(int bucketCount) {
        return encodeRows(
                createSchema(bucketCount),
                LongStream.range(0, ROW_GROUP_COUNT * ROW_GROUP_ROW_COUNT)
                        .mapToObj(store -> List.<Object>of(store, -store))
                        .toList());
    }

    private static ByteBuffer encodeRows(TableSchema schema, List<List<Object>> rows) {
        return new BatchEncoder()
                .encodeBatch(schema, RandomTable.createBatch(schema, rows))
                .getFirst()
                .bytes();
    }
}
