package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BucketSplitterTest {
    private static final long VERSION_SHIFT = 40;

    @Test
    void givesEachBucketItsSortedRowsWithShiftedVersions() {
        for (int seed = 0; seed < 60; seed++) {
            checkSplit(seed, 1_500, seed % 2 == 0 ? 1 : 64 << 20);
        }
    }

    @Test
    void splitsInputsThatNeedSeveralRounds() {
        for (int seed = 100; seed < 104; seed++) {
            checkSplit(seed, 45_000, seed % 2 == 0 ? 8 << 20 : 256 << 20);
        }
    }

    @Test
    void refusesToCopyLongStringsIntoEveryBucket() {
        List<Column> columns =
                List.of(new Column(0, "id", DataType.BIGINT, false), new Column(1, "note", DataType.STRING, false));
        var schema = new TableSchema(1, columns, List.of(0), List.of(0), 1, null, /* hasSharedTablets= */ true);
        String note = "x".repeat(500_000);
        List<List<Object>> rows = LongStream.range(0, 100)
                .mapToObj(id -> List.<Object>of(id, note))
                .toList();
        var input = new SegmentSelection(encodeVersion(schema, rows, 1), VersionSet.ALL);
        Segment merged = Segment.open(SegmentSource.of(
                splitRows(schema, List.of(input), 1, 64 << 20).getFirst().bytes()));

        assertThatThrownBy(
                        () -> splitRows(schema, List.of(new SegmentSelection(merged, VersionSet.ALL)), 500, 64 << 20))
                .isInstanceOf(MergeGrowthException.class);
    }

    private static void checkSplit(int seed, int maxRowsPerLoad, long memoryBytes) {
        var random = new Random(seed);
        var table = new RandomTable(random);
        TableSchema source = table.getSchema();
        var schema = new TableSchema(
                1,
                source.columns(),
                source.sortColumnIds(),
                source.hashColumnIds(),
                4,
                null,
                /* hasSharedTablets= */ true);
        int bucketCount = random.nextInt(1, 12);
        VersionSet selected = VersionSet.ofRange(2, 7);
        List<SegmentSelection> inputs = new ArrayList<>();
        Multiset<List<Object>> expectedRows = HashMultiset.create();
        for (long version = 1; version <= 7; version++) {
            List<List<Object>> rows = table.generateRows(random.nextInt(1, maxRowsPerLoad));
            inputs.add(new SegmentSelection(encodeVersion(schema, rows, version), selected));
            for (List<Object> row : selected.contains(version) ? rows : List.<List<Object>>of()) {
                expectedRows.add(Stream.concat(row.stream(), Stream.of(version + VERSION_SHIFT))
                        .toList());
            }
        }

        List<EncodedSegment> outputs = splitRows(schema, inputs, bucketCount, memoryBytes);

        Multiset<List<Object>> actualRows = HashMultiset.create();
        for (EncodedSegment output : outputs) {
            Segment segment = Segment.open(SegmentSource.of(output.bytes()));
            segment.verifyChecksums();
            List<List<Object>> rows = RandomTable.readRows(segment, SegmentMerger.listMergedColumns(schema));
            assertThat(rows).as("seed %d", seed).hasSize(output.rowCount()).isSortedAccordingTo(table.getRowOrder());
            assertThat(rows.stream().limit(200))
                    .allMatch(row -> computeBucket(schema, row, bucketCount) == output.bucketIndex());
            Multiset<Object> rowVersions = HashMultiset.create(Lists.transform(rows, List::getLast));
            assertThat(segment.readVersions())
                    .isNotEmpty()
                    .allMatch(entry -> entry.rowCount() == rowVersions.count(entry.version())
                            && (rows.isEmpty()
                                    || entry.transactionId().value() == 100 + VERSION_SHIFT - entry.version()));
            assertThat(SegmentVersion.sumRowCounts(segment.readVersions())).isEqualTo(rows.size());
            actualRows.addAll(rows);
        }
        assertThat(actualRows.equals(expectedRows)).as("seed %d", seed).isTrue();
        assertThat(outputs.stream().map(EncodedSegment::bucketIndex).distinct()).hasSize(bucketCount);
    }

    private static int computeBucket(TableSchema schema, List<Object> row, int bucketCount) {
        List<Integer> indexes = Lists.transform(schema.hashColumnIds(), schema::getColumnIndex);
        long hash = BucketFunction.computeHash(
                Lists.transform(indexes, index -> schema.columns().get(index).type()),
                Lists.transform(indexes, row::get));
        return BucketFunction.computeRewriteBucket(hash, bucketCount);
    }

    private static List<EncodedSegment> splitRows(
            TableSchema schema, List<SegmentSelection> inputs, int bucketCount, long memoryBytes) {
        var splitter = new BucketSplitter(schema, 0, inputs, 2, VERSION_SHIFT, bucketCount, memoryBytes);
        List<EncodedSegment> outputs = new ArrayList<>();
        while (!splitter.isFinished()) {
            outputs.addAll(splitter.splitNextRows());
        }
        return outputs;
    }

    private static Segment encodeVersion(TableSchema schema, List<List<Object>> rows, long version) {
        ByteBuffer bytes = new BatchEncoder()
                .encodeBatch(schema, RandomTable.createBatch(schema, rows))
                .getFirst()
                .bytes();
        return Segment.open(SegmentSource.of(bytes)).bindVersion(version, new TransactionId(100 - version));
    }
}
