package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.SchemaEditor;
import io.cinder.core.schema.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SegmentMergerTest {
    private final BatchEncoder encoder = new BatchEncoder();
    private final SegmentMerger merger = new SegmentMerger();

    @Test
    void keepsSelectedRowsWithTheirVersionsThroughRepeatedMerges() throws IOException {
        for (int seed = 0; seed < 60; seed++) {
            checkMerges(seed, 1_500, /* hasSharedTablets= */ false);
            checkMerges(seed, 1_500, /* hasSharedTablets= */ true);
        }
    }

    @Test
    void mergesInputsThatNeedSeveralRounds() throws IOException {
        for (int seed = 100; seed < 104; seed++) {
            checkMerges(seed, 45_000, /* hasSharedTablets= */ false);
        }
    }

    @Test
    void mergesLargeInputsThroughMergedDictionaries() throws IOException {
        for (int seed = 100; seed < 106; seed++) {
            checkMerges(seed, 45_000, /* hasSharedTablets= */ true);
        }
    }

    @Test
    void keepsDistinctLongStringsWhoseBlocksSpanSeveralRounds() {
        List<Column> columns =
                List.of(new Column(0, "id", DataType.BIGINT, false), new Column(1, "url", DataType.STRING, true));
        var schema = new TableSchema(1, columns, List.of(0), List.of(0), 1, null, /* hasSharedTablets= */ true);
        List<List<Object>> rows = LongStream.range(0, 24_000)
                .mapToObj(id -> Arrays.<Object>asList(
                        id, id < 5_000 || id % 7 == 0 ? null : "x".repeat(300) + id * 7_919 % 24_000))
                .toList();
        List<ByteBuffer> sources = Multimaps.index(rows, row -> (long) row.getFirst() % 4).asMap().values().stream()
                .map(part -> encoder.encodeBatch(schema, RandomTable.createBatch(schema, List.copyOf(part)))
                        .getFirst()
                        .bytes())
                .toList();

        Segment merged = Segment.open(
                SegmentSource.of(merger.mergeInMemory(schema, sources).getFirst()));

        assertThat(merged.getRowGroupCount()).isGreaterThan(2);
        assertThat(RandomTable.readRows(merged, columns)).isEqualTo(rows);
    }

    @Test
    void plansMergesByDecodedSizeWithAtLeastTwoInputs() {
        var schema = new TableSchema(
                1, List.of(new Column(0, "content", DataType.STRING, false)), List.of(0), List.of(0), 1, null);
        String padding = "x".repeat(50_000);
        Segment segment = encodeVersion(schema, List.of(List.of("a" + padding), List.of("b" + padding)), 1);
        List<Segment> inputs = Collections.nCopies(7, segment);

        assertThat(segment.getSizeBytes()).isLessThan(1_000);
        assertThat(MergePlanner.partitionInputs(inputs, Segment::getMaxRowGroupBytes, 350_000))
                .map(List::size)
                .containsExactly(3, 3, 1);
        assertThat(MergePlanner.partitionInputs(inputs, Segment::getMaxRowGroupBytes, 1))
                .map(List::size)
                .containsExactly(2, 2, 2, 1);
    }

    @Test
    void mergesLoadSegmentsThatDecodeToMoreThanTheHeap() {
        var key = new Column(0, "id", DataType.BIGINT, false);
        var schema = new TableSchema(
                1, List.of(key, new Column(1, "content", DataType.STRING, false)), List.of(0), List.of(0), 1, null);
        String padding = "x".repeat(DataType.MAX_STRING_BYTES - 1);
        ColumnBatch batch =
                RandomTable.createBatch(schema, List.of(List.of(1, "a" + padding), List.of(2, "b" + padding)));
        int sourceCount = Math.toIntExact(Runtime.getRuntime().maxMemory() / padding.length() / 2 + 1);
        ByteBuffer source = encoder.encodeBatch(schema, batch).getFirst().bytes();

        Segment merged =
                Segment.open(SegmentSource.of(merger.mergeInMemory(schema, Collections.nCopies(sourceCount, source))
                        .getFirst()));

        assertThat(RandomTable.readRows(merged, List.of(key)))
                .extracting(List::getFirst)
                .hasSize(2 * sourceCount)
                .isSorted();
    }

    @Test
    void writesRowsOfWideTableBeforeReadingHalfOfItsInput() throws IOException {
        List<Column> columns = IntStream.range(0, 512)
                .mapToObj(id -> new Column(id, "c" + id, DataType.INT, false))
                .toList();
        var schema = new TableSchema(1, columns, List.of(0), List.of(0), 1, null);
        int rowCount = 24_000;
        long[] values = new Random(1).longs(rowCount, 0, 256).toArray();
        var vector = new LongVector(DataType.INT, rowCount);
        System.arraycopy(values, 0, vector.getValues(), 0, rowCount);
        var batch = new ColumnBatch(Collections.nCopies(columns.size(), vector), rowCount);
        var source = new CountingSource(
                SegmentSource.of(encoder.encodeBatch(schema, batch).getFirst().bytes()), new AtomicLong());
        List<Long> readBytesByWrite = new ArrayList<>();

        merger.mergeLoadSegments(
                schema,
                List.of(Segment.open(source)),
                _ -> readBytesByWrite.add(source.readBytes().getAndSet(0)));

        assertThat(Collections.max(readBytesByWrite)).isLessThan(source.getSizeBytes() / 2);
    }

    @Test
    void fillsAddedColumnsWithTheirDefaultsAndOmitsDroppedOnes() throws IOException {
        Column id = new Column(0, "id", DataType.INT, false);
        TableSchema before = new TableSchema(
                1, List.of(id, new Column(1, "dropped", DataType.INT, false)), List.of(0), List.of(0), 1, null);
        TableSchema after = before.dropColumn(1)
                .addColumn(new Column(0, "channel", DataType.STRING, false, "store"))
                .addColumn(new Column(0, "note", DataType.STRING, true))
                .addColumn(new Column(0, "tax", DataType.ofDecimal(30, 2), false, "-1.50"));

        Segment merged =
                mergeSegments(after, List.of(encodeVersion(before, List.of(List.of(7, 8)), 1)), VersionSet.ALL);

        assertThat(RandomTable.readRows(merged, after.columns()))
                .containsExactly(Arrays.asList(7L, "store", null, new BigDecimal("-1.50")));
    }

    @Test
    void refusesAnInputWithAColumnThatTheSchemaDoesNotKnowYet() throws IOException {
        Column note = new Column(1, "note", DataType.INT, true);
        var created = new TableSchema(
                1, List.of(new Column(0, "id", DataType.INT, false), note), List.of(0), List.of(0), 1, null);
        TableSchema dropped = created.dropColumn(note.id());
        List<Segment> inputs = List.of(encodeVersion(dropped.addColumn(note), List.of(List.of(7, 8)), 1));

        for (TableSchema outdated : List.of(created, dropped)) {
            assertThatThrownBy(() -> mergeSegments(outdated, inputs, VersionSet.ALL))
                    .hasMessageContaining("was added after");
        }
    }

    @Test
    void refusesToReadADroppedColumnAsItsDefault() throws IOException {
        Column amount = new Column(1, "amount", DataType.INT, true);
        var before = new TableSchema(
                1, List.of(new Column(0, "id", DataType.INT, false), amount), List.of(0), List.of(0), 1, null);

        Segment merged = mergeSegments(
                before.dropColumn(amount.id()),
                List.of(encodeVersion(before, List.of(List.of(7, 8)), 1)),
                VersionSet.ALL);

        assertThatThrownBy(() -> merged.readChunk(0, amount))
                .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_NOT_AVAILABLE);
    }

    private record CountingSource(SegmentSource delegate, AtomicLong readBytes) implements SegmentSource {
        @Override
        public long getSizeBytes() {
            return delegate.getSizeBytes();
        }

        @Override
        public ByteBuffer readRange(long offset, int length) {
            readBytes.addAndGet(length);
            return delegate.readRange(offset, length);
        }
    }

    @Test
    void convertsTheValuesOfPredecessorsInReadsAndMerges() throws IOException {
        var schema = new TableSchema(
                1,
                List.of(new Column(0, "price", DataType.SMALLINT, true), new Column(1, "id", DataType.BIGINT, false)),
                List.of(1),
                List.of(),
                1,
                null);
        List<TableSchema> schemas = new ArrayList<>(List.of(schema));
        for (DataType type : List.of(DataType.ofDecimal(7, 2), DataType.ofDecimal(20, 3), DataType.ofDecimal(38, 21))) {
            var editor = new SchemaEditor(schemas.getLast());
            editor.succeedColumn(
                    new Column(schemas.getLast().columns().getFirst().id(), "price", type, true));
            schemas.add(editor.buildSchema());
        }
        TableSchema newest = schemas.getLast();
        var random = new Random(1);
        List<Segment> loads = new ArrayList<>();
        List<List<@Nullable Object>> expectedRows = new ArrayList<>();
        for (TableSchema version : schemas) {
            DataType type = version.columns().getFirst().type();
            List<List<@Nullable Object>> rows = new ArrayList<>();
            for (int row = 0; row < 3_000; row++) {
                long id = expectedRows.size();
                BigDecimal price = row >= 1_024 && (row < 2_048 || random.nextBoolean())
                        ? null
                        : BigDecimal.valueOf((short) random.nextInt(), type.scale());
                rows.add(Arrays.asList(price == null || !type.isInteger() ? price : (Object) price.longValue(), id));
                expectedRows.add(Arrays.asList(price == null ? null : price.setScale(21), id));
            }
            loads.add(encodeVersion(version, rows, loads.size() + 1));
            // The merge stores the type of its newest input.
            Segment merged = mergeSegments(newest, loads, VersionSet.ALL);
            assertThat(RandomTable.readRows(merged, newest.columns())).isEqualTo(expectedRows);
            assertThat(merged.hasDroppedColumn(newest)).isFalse();
        }
        assertThatThrownBy(() -> loads.getLast().readChunk(0, schema.columns().getFirst()))
                .hasMessageContaining("another type");
    }

    @Test
    void omitsOrBudgetsAddedColumns() throws IOException {
        var narrow = new TableSchema(
                1, List.of(new Column(0, "id", DataType.BIGINT, false)), List.of(0), List.of(), 1, null);
        TableSchema wide = narrow;
        for (int index = 0; index < 700; index++) {
            wide = wide.addColumn(new Column(0, "added_" + index, DataType.STRING, true, "default"));
        }
        Segment input = encodeVersion(narrow, Collections.nCopies(2_000, List.of(1L)), 1);

        Segment merged = mergeSegments(wide, List.of(input), VersionSet.ALL);

        assertThat(merged.getSizeBytes())
                .isEqualTo(mergeSegments(narrow, List.of(input), VersionSet.ALL).getSizeBytes());
        assertThat(RandomTable.readRows(
                        merged, List.of(wide.columns().get(1), wide.columns().getLast())))
                .containsOnly(List.of("default", "default"));

        // Beside a newer input, each added column needs a code for each row of a block.
        List<Object> row = new ArrayList<>(Collections.nCopies(700, "value"));
        row.addFirst(1L);
        var selection = new SegmentSelection(input, VersionSet.ALL);
        var newer = new SegmentSelection(encodeVersion(wide, List.of(row), 2), VersionSet.ALL);
        assertThat(MergePlanner.createInputSizer(wide, List.of(selection, newer))
                        .applyAsLong(selection))
                .isGreaterThan(700L * Integer.BYTES * Segment.BLOCK_ROW_COUNT);
    }

    private void checkMerges(int seed, int maxRowsPerLoad, boolean hasSharedTablets) throws IOException {
        Random random = new Random(seed);
        RandomTable table = new RandomTable(random);
        TableSchema source = table.getSchema();
        TableSchema schema = new TableSchema(
                1,
                source.columns(),
                source.sortColumnIds(),
                source.hashColumnIds(),
                hasSharedTablets ? 4 : 1,
                null,
                hasSharedTablets);
        VersionSet selected = VersionSet.ALL.subtract(VersionSet.of(random.nextInt(1, 8)));
        List<Segment> loads = new ArrayList<>();
        List<List<Object>> expectedRows = new ArrayList<>();
        List<SegmentVersion> expectedVersions = new ArrayList<>();
        for (long version = 1; version <= 7; version++) {
            List<List<Object>> rows = table.generateRows(random.nextInt(1, maxRowsPerLoad));
            loads.add(encodeVersion(schema, rows, version));
            if (selected.contains(version)) {
                expectedVersions.add(new SegmentVersion(version, new TransactionId(100 - version), rows.size()));
                for (List<Object> row : rows) {
                    expectedRows.add(
                            Stream.concat(row.stream(), Stream.of(version)).toList());
                }
            }
        }

        Segment first = mergeSegments(schema, loads.subList(0, 3), VersionSet.ALL);
        Segment second = mergeSegments(schema, loads.subList(3, 6), VersionSet.ALL);
        Segment merged = mergeSegments(schema, List.of(second, loads.getLast(), first), selected);

        List<Column> columns = Stream.concat(schema.columns().stream(), Stream.of(Segment.VERSION_COLUMN))
                .toList();
        List<List<Object>> actualRows = RandomTable.readRows(merged, columns);
        assertThat(merged.readVersions()).as("seed %d", seed).isEqualTo(expectedVersions);
        assertThat(actualRows).as("seed %d", seed).isSortedAccordingTo(table.getRowOrder());
        assertThat(HashMultiset.create(actualRows)).as("seed %d", seed).isEqualTo(HashMultiset.create(expectedRows));
    }

    private Segment encodeVersion(TableSchema schema, List<List<Object>> rows, long version) {
        ByteBuffer bytes = encoder.encodeBatch(schema, RandomTable.createBatch(schema, rows))
                .getFirst()
                .bytes();
        return Segment.open(SegmentSource.of(bytes)).bindVersion(version, new TransactionId(100 - version));
    }

    private Segment mergeSegments(TableSchema schema, List<Segment> segments, VersionSet versions) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        merger.mergeSegments(
                schema,
                segments.stream()
                        .map(segment -> new SegmentSelection(segment, versions))
                        .toList(),
                Channels.newChannel(bytes)::write);
        return Segment.open(SegmentSource.of(ByteBuffer.wrap(bytes.toByteArray())));
    }

    /// Covers each bit width of offsets and the first ones beyond, with every density of NULLs.
    @Test
    void keepsNumbersOfEveryWidthAndUnit() {
        var random = new SplittableRandom(1);
        for (int bitWidth = 0; bitWidth <= 34; bitWidth++) {
            long bound = 1L << bitWidth;
            long base = List.of(0L, -bound / 2, Long.MIN_VALUE).get(bitWidth % 3);
            for (int nullPercent : List.of(0, 50, 95, 99)) {
                for (long unit : List.of(1L, 1_000_000L)) {
                    checkValues(
                            DataType.BIGINT,
                            random,
                            _ -> random.nextInt(100) < nullPercent ? null : base + unit * random.nextLong(bound));
                }
            }
        }
    }

    /// The inputs' prefixes differ in length, and from some length on their strings no longer share one head.
    @Test
    void keepsCodesOfOneLength() {
        var random = new SplittableRandom(1);
        for (String prefix : List.of("", "é", "sku-", "a-prefix-of-several-words-")) {
            for (int length = 1; length <= 10; length++) {
                int suffixLength = length;
                checkValues(DataType.STRING, random, inputIndex -> {
                    var code = new StringBuilder(prefix);
                    for (int index = 0; index < suffixLength; index++) {
                        code.append(
                                index < inputIndex ? (char) ('5' + inputIndex % 2) : (char) random.nextInt('0', '<'));
                    }
                    return random.nextInt(20) == 0 ? null : code.toString();
                });
            }
        }
        // The first byte has its highest bit set in some entries only.
        checkValues(
                DataType.STRING, random, _ -> (random.nextBoolean() ? "é" : "zz") + random.nextInt(100_000, 100_500));
    }

    /// Merges five inputs whose keys interleave, with the values that `valuesByInput` draws for an input's index.
    private void checkValues(DataType type, SplittableRandom random, IntFunction<@Nullable Object> valuesByInput) {
        List<Column> columns = List.of(new Column(0, "id", DataType.BIGINT, false), new Column(1, "value", type, true));
        var schema = new TableSchema(1, columns, List.of(0), List.of(0), 1, null, /* hasSharedTablets= */ true);
        List<List<Object>> rows = new ArrayList<>();
        Multimap<Integer, List<Object>> rowsByInput = ArrayListMultimap.create();
        for (long id = 0; id < 40_000; id++) {
            int inputIndex = random.nextInt(5);
            rows.add(Arrays.asList(id, valuesByInput.apply(inputIndex)));
            rowsByInput.put(inputIndex, rows.getLast());
        }
        List<ByteBuffer> sources = rowsByInput.asMap().values().stream()
                .map(part -> encoder.encodeBatch(schema, RandomTable.createBatch(schema, List.copyOf(part)))
                        .getFirst()
                        .bytes())
                .toList();
        Segment merged = Segment.open(
                SegmentSource.of(merger.mergeInMemory(schema, sources).getFirst()));
        assertThat(RandomTable.readRows(merged, columns)).isEqualTo(rows);
    }
}
