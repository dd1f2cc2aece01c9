package io.cinder.storage.view;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryBudget;
import io.cinder.core.memory.MemoryPolicy;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.MergeFunction;
import io.cinder.core.schema.MergeRule;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.metadata.ViewSpread;
import io.cinder.protocol.view.SendViewRepairRows;
import io.cinder.protocol.view.SpreadViewKey;
import io.cinder.storage.segment.BucketFunction;
import io.cinder.storage.segment.EncodedSegment;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Compares the totals and the top groups of buffered deltas with a map of the same rows.
class GenerationTest {
    private static final TabletId TABLET_ID = new TabletId(1);
    private static final int STORE_COUNT = 3;
    private static final int COUNT_COLUMN = 2;
    private static final int SUM_COLUMN = 3;
    private static final TableSchema SCHEMA = new TableSchema(
                    1,
                    List.of(
                            new Column(0, "store", DataType.BIGINT, true),
                            new Column(1, "sku", DataType.STRING, true),
                            new Column(COUNT_COLUMN, "count", DataType.BIGINT, false),
                            new Column(SUM_COLUMN, "sum", DataType.ofDecimal(38, 0), false)),
                    List.of(0, 1),
                    List.of(0),
                    1,
                    null)
            .withMergeRule(MergeRule.aggregate(Map.of(COUNT_COLUMN, MergeFunction.SUM, SUM_COLUMN, MergeFunction.SUM)));
    private static final DeltaLayout LAYOUT = new DeltaLayout(SCHEMA);

    private record Totals(long count, BigDecimal sum) {
        Totals add(Totals other) {
            return new Totals(count + other.count, sum.add(other.sum));
        }
    }

    private final SummaryCache summaries =
            new SummaryCache(new MemoryBudget(new MemoryPolicy(1L << 30)).getPool(MemoryShare.VIEW_BUFFER), 1L << 26);
    private final Lock lock = new ReentrantLock();

    /// The delta at each position, from 1 on.
    private final List<ColumnBatch> deltas = new ArrayList<>();

    @Test
    void readsEveryPositionInAnyOrder() {
        var random = new Random(1);
        var generation = new Generation(LAYOUT, 0, lock, Long.MAX_VALUE);
        for (int count = 0; count < 20; count++) {
            appendDelta(
                    generation,
                    random,
                    300,
                    () -> new BigDecimal(new BigInteger(random.nextInt(110), random)
                            .multiply(BigInteger.valueOf(random.nextInt(-1, 2)))));
        }
        for (int count = 0; count < 40; count++) {
            int position = random.nextInt(deltas.size() + 1);
            BufferSnapshot snapshot = openSnapshot(0, position, List.of(generation));
            assertThat(sumRows(snapshot.readRows(null, 100, _ -> {})))
                    .isEqualTo(sumRows(deltas.subList(0, position).iterator()));
        }
    }

    @Test
    void selectsThresholdOfEveryRank() {
        var random = new Random(1);
        for (long bound : new long[] {1, 3, 100, DeltaLayout.MAX_WORD}) {
            long[] values = random.longs(200, -bound, bound).toArray();
            long[] sorted = Arrays.stream(values).sorted().toArray();
            for (int count = 1; count <= values.length; count++) {
                assertThat(HighestValues.selectValue(values.clone(), values.length, count))
                        .isEqualTo(sorted[values.length - count]);
            }
        }
    }

    @Test
    void refusesPositionBeforeForgottenDelta() {
        var generation = new Generation(LAYOUT, 0, lock, Long.MAX_VALUE);
        appendDelta(generation, new Random(1), 10, () -> BigDecimal.ONE);
        appendDelta(generation, new Random(2), 10, () -> BigDecimal.ONE);
        assertThat(generation.forgetDelta(1)).isFalse();
        generation.applyDeltas(2);
        assertThat(generation.forgetDelta(1) && generation.forgetDelta(2)).isTrue();

        assertThat(openSnapshot(0, 2, List.of(generation)).readRows(null, 100, _ -> {}))
                .hasNext();
        assertThatThrownBy(() -> openSnapshot(0, 1, List.of(generation))
                        .readRows(null, 100, _ -> {})
                        .next())
                .hasMessageContaining("no longer has the totals");
    }

    /// Otherwise, frequent reads would each search it, and leave no time to apply it.
    @Test
    void appliesOnlyLongBacklogWhenOneSliceIsRead() {
        var random = new Random(1);
        var generation = new Generation(LAYOUT, 0, lock, Long.MAX_VALUE);
        for (int rowCount : new int[] {1_000, 600_000}) {
            appendDelta(generation, random, rowCount, () -> BigDecimal.ONE);

            checkTopGroups(random, 0, deltas.size(), List.of(generation));

            assertThat(generation.hasUnappliedDeltas()).isEqualTo(rowCount == 1_000);
        }
    }

    @Test
    void spreadsOnlyRowsOfHotKey() {
        long hotHash = BucketFunction.computeHash(List.of(DataType.BIGINT), List.of(1L));
        ColumnBatch rows = ColumnBatch.create(SCHEMA.getColumnTypes(), 0);
        for (long row = 0; row < 10_000; row++) {
            rows.addRow(List.of(row % 2 == 0 ? 1L : row % 100, "product-" + row, 1L, BigDecimal.ONE));
        }
        ByteBuffer delta =
                new DeltaEncoder().encodeBatch(SCHEMA, rows).getFirst().bytes();
        var detector = new HotKeyDetector(0);
        for (int second = 1; second <= 2; second++) {
            for (int count = 0; count < 40 * second; count++) {
                detector.recordDelta(delta, new TransactionId(7));
            }
            assertThat(detector.takeReports(
                            TABLET_ID, Duration.ofSeconds(second).toNanos()))
                    .extracting(SpreadViewKey::hash)
                    .isEqualTo(second == 1 ? List.of() : List.of(hotHash));
        }

        int homeBucket = BucketFunction.scaleHash(hotHash, 64);
        List<Integer> buckets = IntStream.range(0, 8)
                .mapToObj(index -> (homeBucket + index) % 64)
                .toList();
        SetMultimap<Boolean, Integer> bucketsByIsSpread = HashMultimap.create();
        for (long id = 0; id < 200; id++) {
            boolean isApplied = id >= 100;
            new KeySpreading(List.of(new ViewSpread(hotHash, 100, buckets)), 64, id)
                    .routeDelta(
                            delta,
                            homeBucket,
                            (part, bucket) -> DeltaBlock.listBlocks(part)
                                    .forEach(block -> IntStream.range(0, block.getRunCount())
                                            .filter(run -> !block.isSkipped(run))
                                            .forEach(run -> bucketsByIsSpread.put(
                                                    isApplied && block.getHash(run) == hotHash, bucket))));
        }
        assertThat(bucketsByIsSpread.get(false)).containsExactly(homeBucket);
        assertThat(bucketsByIsSpread.get(true)).hasSameElementsAs(buckets);
    }

    /// The first store exceeds the rows of one block, and the others share blocks with it or have long prefixes.
    @ParameterizedTest
    @ValueSource(ints = {3, 300, 100_000})
    void keepsAllRowsOfSpreadDelta(int rowCount) {
        TableSchema schema = new TableSchema(1, SCHEMA.columns(), List.of(1, 0), List.of(1), 4, null)
                .withMergeRule(SCHEMA.getMergeRule());
        var random = new Random(rowCount);
        ColumnBatch rows = ColumnBatch.create(schema.getColumnTypes(), 0);
        for (int row = 0; row < rowCount; row++) {
            int store = row < rowCount / 2 ? 0 : random.nextInt(40);
            rows.addRow(List.of(
                    random.nextLong() >> random.nextInt(64),
                    "s".repeat(store),
                    1L,
                    BigDecimal.valueOf(random.nextInt())));
        }
        List<ViewSpread> spreads = Stream.of("", "s".repeat(20))
                .map(store -> BucketFunction.computeHash(List.of(DataType.STRING), List.of(store)))
                .map(hash -> new ViewSpread(hash, 0, List.of((BucketFunction.scaleHash(hash, 4) + 1) % 4)))
                .toList();
        var slices = new SliceMap(new DeltaLayout(schema), Long.MAX_VALUE);

        for (EncodedSegment delta : new DeltaEncoder().encodeBatch(schema, rows)) {
            new KeySpreading(spreads, 4, 1)
                    .routeDelta(
                            delta.bytes(),
                            delta.bucketIndex(),
                            (part, _) -> DeltaBlock.listBlocks(SliceMap.padDelta(part))
                                    .forEach(block -> slices.addBlock(block, null, 1)));
        }

        Iterator<Slice> added = slices.getHashes().stream()
                .flatMap(hash -> slices.getSlices(hash).stream())
                .iterator();
        assertThat(sumRows(new SliceDecoder(new DeltaLayout(schema), added, 1_000)))
                .isEqualTo(sumRows(List.of(rows).iterator()));
    }

    @Test
    void becomesInvalidIfSumOverflows() {
        var generation = new Generation(LAYOUT, 0, lock, Long.MAX_VALUE);
        appendDelta(generation, new Random(1), 200, () -> BigDecimal.TEN.pow(37));
        generation.applyDeltas(1);

        assertThat(generation.isInvalid()).isTrue();
    }

    @Test
    void becomesInvalidWithinDeltaThatExceedsMemoryLimit() {
        var generation = new Generation(LAYOUT, 0, lock, /* maxSizeBytes= */ 10_000);
        appendDelta(generation, new Random(1), 10_000, () -> BigDecimal.ONE);
        generation.applyDeltas(1);

        assertThat(generation.isInvalid()).isTrue();
        assertThat(generation.getSizeBytes()).isLessThan(30_000);
    }

    /// The amounts of the seeds are skewed, signed, equal, and mostly negative.
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void findsTopGroupsAcrossFlushes(int seed) {
        var random = new Random(seed);
        Supplier<BigDecimal> drawAmount = () -> BigDecimal.valueOf(
                switch (seed % 4) {
                    case 0 -> random.nextInt(500) == 0 ? 3_000 : random.nextInt(100);
                    case 1 -> random.nextInt(-50, 100);
                    case 2 -> 1;
                    default -> random.nextInt(-100, 5);
                });
        List<Generation> generations = new ArrayList<>();
        int hitCount = 0;
        for (int round = 0; round < 5; round++) {
            generations.add(new Generation(LAYOUT, deltas.size(), lock, Long.MAX_VALUE));
            appendDelta(generations.getLast(), random, 8_000, drawAmount);
            appendDelta(generations.getLast(), random, 2_000, drawAmount);
            for (int count = 0; count < 6; count++) {
                long flushedPosition = generations.get(random.nextInt(generations.size())).start;
                generations.getLast().applyDeltas(deltas.size() - random.nextInt(4));
                hitCount +=
                        checkTopGroups(random, (int) flushedPosition, deltas.size() - random.nextInt(2), generations)
                                ? 1
                                : 0;
            }
            if (generations.size() > 1) {
                Generation flushed = generations.removeFirst();
                summaries.addGeneration(TABLET_ID, flushed.start, flushed, generations.getFirst().start);
            }
        }
        assertThat(hitCount).isGreaterThan(seed % 4 == 2 ? 20 : 0);
    }

    /// Each repair takes one of the highest products out of the ranking, and changes others.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsSummaryAcrossRepairsWhoseRowsHaveArrived(boolean arrives) {
        var random = new Random(1);

        var unused = new Generation(LAYOUT, 0, lock, Long.MAX_VALUE);
        appendDelta(unused, random, 100_000, () -> BigDecimal.valueOf(random.nextInt(100)));
        long hash = BucketFunction.computeHash(List.of(DataType.BIGINT), List.of(1L));
        List<TransactionId> repairIds = new ArrayList<>();
        Supplier<BufferSnapshot.TopGroupsSearch> startSearch = () -> new BufferSnapshot(
                        TABLET_ID,
                        LAYOUT,
                        new ViewSnapshot(repairIds.size(), 1, 1, List.copyOf(repairIds)),
                        List.of(),
                        1,
                        summaries)
                .searchTopGroups(hash, SUM_COLUMN, 5);
        BufferSnapshot.TopGroupsSearch first = startSearch.get();
        first.addStoredRows(deltas.getFirst());
        Map<List<@Nullable Object>, Totals> before =
                sumRows(first.searchStoredRows().orElseThrow());

        for (long id = 1; id <= 2; id++) {
            appendDelta(unused, random, 500, () -> BigDecimal.valueOf(random.nextInt(-100, 100)));
            deltas.getLast().addRow(List.of(1L, "p".repeat((int) id) + id, -1L, BigDecimal.valueOf(-1_000_000)));
            repairIds.add(new TransactionId(id));
            if (arrives || id == 1) {
                summaries.addRepairRows(new SendViewRepairRows(
                        TABLET_ID,
                        repairIds.getLast(),
                        new DeltaEncoder()
                                .encodeBatch(SCHEMA, deltas.getLast())
                                .getFirst()
                                .bytes()));
            }
        }

        Optional<Map<List<@Nullable Object>, Totals>> cached =
                startSearch.get().searchCache(true).map(GenerationTest::sumRows);
        BufferSnapshot.TopGroupsSearch exact = startSearch.get();
        deltas.forEach(exact::addStoredRows);
        Map<List<@Nullable Object>, Totals> expected =
                sumRows(exact.searchStoredRows().orElseThrow());
        assertThat(expected.keySet()).isNotEqualTo(before.keySet());
        assertThat(cached).isEqualTo(arrives ? Optional.of(expected) : Optional.empty());
    }

    /// Returns whether the cache has answered.
    private boolean checkTopGroups(Random random, int flushedPosition, int position, List<Generation> generations) {
        long store = random.nextInt(1, STORE_COUNT);
        int column = random.nextBoolean() ? COUNT_COLUMN : SUM_COLUMN;
        int limit = random.nextInt(1, 60);
        BufferSnapshot.TopGroupsSearch search = openSnapshot(flushedPosition, position, generations)
                .searchTopGroups(BucketFunction.computeHash(List.of(DataType.BIGINT), List.of(store)), column, limit);
        Optional<Iterator<ColumnBatch>> cached = search.searchCache(flushedPosition > 0);
        Map<List<@Nullable Object>, Totals> actual = sumRows(cached.orElseGet(() -> {
            deltas.subList(0, flushedPosition).forEach(search::addStoredRows);
            return search.searchStoredRows().orElseThrow();
        }));

        Map<List<@Nullable Object>, Totals> all = Maps.filterKeys(
                sumRows(deltas.subList(0, position).iterator()),
                key -> Long.valueOf(store).equals(key.getFirst()));
        ToLongFunction<Totals> getTotal =
                totals -> column == COUNT_COLUMN ? totals.count() : totals.sum().longValueExact();
        long threshold = -all.values().stream()
                .mapToLong(totals -> -getTotal.applyAsLong(totals))
                .sorted()
                .skip(limit - 1L)
                .findFirst()
                .orElseThrow();
        assertThat(all).containsAllEntriesOf(actual);
        assertThat(actual)
                .containsAllEntriesOf(Maps.filterValues(all, totals -> getTotal.applyAsLong(totals) >= threshold));
        return cached.isPresent();
    }

    private BufferSnapshot openSnapshot(long flushedPosition, long position, List<Generation> generations) {
        return new BufferSnapshot(
                TABLET_ID,
                LAYOUT,
                new ViewSnapshot(0, flushedPosition, position),
                List.copyOf(generations),
                generations.getFirst().start,
                summaries);
    }

    /// Products follow Zipf's law, and their keys have all lengths around that of a slot.
    private void appendDelta(Generation generation, Random random, int rowCount, Supplier<BigDecimal> drawAmount) {
        ColumnBatch rows = ColumnBatch.create(SCHEMA.getColumnTypes(), rowCount);
        for (int row = 0; row < rowCount; row++) {
            long store = random.nextInt(STORE_COUNT);
            int product = (int) Math.exp(random.nextDouble(10));
            rows.addRow(Arrays.asList(
                    store == 0 ? null : store,
                    product == 7 ? null : "p".repeat(product % 20) + product,
                    1L,
                    drawAmount.get()));
        }
        deltas.add(rows);
        generation.appendDelta(
                deltas.size(),
                SliceMap.padDelta(
                        new DeltaEncoder().encodeBatch(SCHEMA, rows).getFirst().bytes()));
    }

    private static Map<List<@Nullable Object>, Totals> sumRows(Iterator<ColumnBatch> batches) {
        Map<List<@Nullable Object>, Totals> groups = new HashMap<>();
        batches.forEachRemaining(batch -> {
            for (int index = 0; index < batch.getRowCount(); index++) {
                List<@Nullable Object> row = batch.getRow(index);
                groups.merge(
                        row.subList(0, COUNT_COLUMN),
                        new Totals((Long) requireNonNull(row.get(COUNT_COLUMN)), (BigDecimal)
                                requireNonNull(row.get(SUM_COLUMN))),
                        Totals::add);
            }
        });
        return groups;
    }
}
