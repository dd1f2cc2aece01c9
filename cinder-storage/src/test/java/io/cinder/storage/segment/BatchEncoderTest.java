package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.core.schema.Values;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class BatchEncoderTest {
    private static final TableSchema DAILY = new TableSchema(
            1,
            List.of(new Column(0, "id", DataType.INT, false), new Column(1, "sold_at", DataType.DATETIME, true)),
            List.of(0),
            List.of(0),
            1,
            new Partitioning(1, PartitionUnit.DAY));

    private final BatchEncoder encoder = new BatchEncoder();

    @Test
    void storesEveryRowOnceSortedAndInItsBucket() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            RandomTable table = new RandomTable(random);
            TableSchema schema = table.getSchema();
            List<List<Object>> expectedRows = table.generateRows(random.nextInt(seed % 3 == 0 ? 5_000 : 100));

            List<List<Object>> actualRows = new ArrayList<>();
            for (EncodedSegment encoded : encoder.encodeBatch(schema, RandomTable.createBatch(schema, expectedRows))) {
                List<List<Object>> rows =
                        RandomTable.readRows(Segment.open(SegmentSource.of(encoded.bytes())), schema.columns());
                assertThat(rows)
                        .as("seed %d", seed)
                        .hasSize(encoded.rowCount())
                        .isSortedAccordingTo(table.getRowOrder())
                        .allMatch(row -> encoded.bucketIndex()
                                == BucketFunction.scaleHash(
                                        BucketFunction.computeHash(
                                                Lists.transform(schema.hashColumnIds(), schema.getColumnTypes()::get),
                                                Lists.transform(schema.hashColumnIds(), row::get)),
                                        schema.bucketCount()));
                actualRows.addAll(rows);
            }
            assertThat(HashMultiset.create(actualRows))
                    .as("seed %d", seed)
                    .isEqualTo(HashMultiset.create(expectedRows));
        }
    }

    @Test
    void separatesPartitionsIncludingNullAndDatesBeforeTheEpoch() {
        LocalDateTime day = LocalDateTime.parse("1969-12-31T00:00");
        List<List<Object>> rows = List.of(
                List.of(1, day),
                List.of(2, day.plusDays(64)),
                Arrays.asList(3, null),
                List.of(4, day.plusDays(1).minusNanos(1_000)),
                List.of(5, day.plusDays(1)));

        Map<Long, Integer> rowCounts = encoder.encodeBatch(DAILY, RandomTable.createBatch(DAILY, rows)).stream()
                .collect(Collectors.toMap(EncodedSegment::partitionKey, EncodedSegment::rowCount));

        assertThat(rowCounts)
                .isEqualTo(Map.of(
                        -Values.MICROS_PER_DAY,
                        2,
                        63 * Values.MICROS_PER_DAY,
                        1,
                        Partitioning.DEFAULT_PARTITION_KEY,
                        1,
                        0L,
                        1));
    }

    @Test
    void mapsIntegersToBucketsLikeSplitMix64() {

        for (long value = -100; value < 100; value++) {
            assertThat(BucketFunction.scaleHash(BucketFunction.computeHash(List.of(DataType.INT), List.of(value)), 32))
                    .isEqualTo(new SplittableRandom(value).nextLong() >>> 59);
        }
    }

    @Test
    void sortsMegabyteStringsThatDifferInTheLastByte() {
        TableSchema schema = new TableSchema(
                1, List.of(new Column(0, "text", DataType.STRING, false)), List.of(0), List.of(0), 1, null);
        String prefix = "x".repeat(DataType.MAX_STRING_BYTES - 1);
        List<List<Object>> rows = List.of(List.of(prefix + "b"), List.of(prefix + "a"), List.of(prefix));

        ByteBuffer bytes = encoder.encodeBatch(schema, RandomTable.createBatch(schema, rows))
                .getFirst()
                .bytes();

        assertThat(RandomTable.readRows(Segment.open(SegmentSource.of(bytes)), schema.columns()))
                .isEqualTo(rows.reversed());
    }
}
