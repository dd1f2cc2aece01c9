package io.cinder.storage.key;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.error.CinderException;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.KeyBucket;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.ResolutionStamp;
import io.cinder.storage.segment.ResolutionStamp.Kind;
import io.cinder.storage.segment.RowMask;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.SnapshotPositions;
import io.cinder.storage.segment.VersionSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Compares views, with and without vectors and stamps, with a model that applies the changes in order.
class KeyViewTest {
    private static final int EPOCH = 0;

    /// Keys whose encodings differ in length, share long prefixes, or contain zeros.
    enum KeyShape {
        INTEGER(List.of(DataType.BIGINT), id -> List.of(id % 7 == 0 ? -id * id * id : id)),
        EXTREME(
                List.of(DataType.BIGINT),
                id -> List.of(id % 2 == 0 ? Long.MIN_VALUE + id / 2 : Long.MAX_VALUE - id / 2)),
        STRING(
                List.of(DataType.STRING),
                id -> List.of("\0".repeat((int) (id % 3))
                        + (id < 3 ? "" : "customer-" + id / 3)
                        + "\0".repeat((int) (id / 3 % 2)))),
        COMPOSITE(
                List.of(DataType.STRING, DataType.BIGINT, DataType.ofDecimal(38, 0)),
                id -> Arrays.asList(
                        id % 4 == 0 ? null : "a".repeat((int) (id % 4 - 1) * 9),
                        id / 4 % 5 == 0 ? null : (id / 4 % 5 - 2) * 256,
                        BigDecimal.valueOf(id / 20 - 10).multiply(BigDecimal.valueOf(Long.MAX_VALUE / 3))));

        @SuppressWarnings("ImmutableEnumChecker")
        final List<DataType> types;

        @SuppressWarnings("ImmutableEnumChecker")
        final LongFunction<List<@Nullable Object>> createKey;

        KeyShape(List<DataType> types, LongFunction<List<@Nullable Object>> createKey) {
            this.types = types;
            this.createKey = createKey;
        }
    }

    private record Change(long keyId, @Nullable Long sequence, long value, boolean isDelete) {}

    private final KeyMemory memory = KeyMemory.of(MemoryPool.createRoot("test", 1 << 30));
    private final List<List<Change>> loads = new ArrayList<>();
    private final List<TransactionId> revertedIds = new ArrayList<>();
    private final List<KeySegment> segments = new ArrayList<>();

    /// For the version of each `DELETE`, the version that its statement has read.
    private final Map<Integer, Integer> readVersions = new HashMap<>();

    private TableSchema tableSchema = createSchema(KeyShape.INTEGER, /* hasSequence= */ false);
    private boolean runsDeletes;
    private long nextValue;

    @ParameterizedTest
    @EnumSource(KeyShape.class)
    void returnsRowsOfModelThroughLoadsPassesMergesAndReverts(KeyShape shape) throws IOException {
        for (int seed = 0; seed < Integer.getInteger("cinder.seedCount", 6); seed++) {
            new KeyViewTest()
                    .runSteps(shape, seed, /* stepCount= */ 40, /* keyCount= */ 20 << seed % 6, /* maxRowCount= */ 300);
        }
    }

    @Test
    void ranksTheTombstonesOfADeleteAtTheVersionThatItRead() throws IOException {
        for (int seed = 0; seed < 12; seed++) {
            var test = new KeyViewTest();
            test.runsDeletes = true;
            test.runSteps(KeyShape.INTEGER, seed, /* stepCount= */ 60, /* keyCount= */ 50, /* maxRowCount= */ 100);
        }
    }

    @Test
    void resolvesKeysThatSpanRowGroups() throws IOException {
        runSteps(KeyShape.INTEGER, 1, /* stepCount= */ 8, /* keyCount= */ 150_000, /* maxRowCount= */ 250_000);
        assertTrue(segments.stream().anyMatch(segment -> segment.getSegment().getRowGroupCount() > 1));
    }

    /// A recovery of the coordinators discards version 2, and assigns it to another load.
    @Test
    void ignoresTheStampsOfAnEarlierEpoch() throws IOException {
        TableSchema schema = createSchema(KeyShape.INTEGER, /* hasSequence= */ false);
        addLoad(schema, KeyShape.INTEGER, List.of(new Change(1, null, 10, false)));
        addLoad(schema, KeyShape.INTEGER, List.of(new Change(1, null, 20, false)));
        mergeSegments(schema, _ -> true);
        segments.replaceAll(
                segment -> new KeySegment(new SegmentSelection(segment.getSegment(), VersionSet.of(1)), memory));
        loads.removeLast();
        addLoad(schema, KeyShape.INTEGER, List.of(new Change(2, null, 30, false)));
        assertEquals(
                List.of(10L, 30L),
                readValues(
                        new KeyView(tableSchema, segments, 2, TransactionSet.of(List.of()), EPOCH + 1, KeyBucket.ALL)));
    }

    @Test
    void refusesReadsIfARecoveryHasLostLoadsWhosePredecessorsAreErased() {
        TableSchema schema = createSchema(KeyShape.INTEGER, /* hasSequence= */ false);
        addLoad(schema, KeyShape.INTEGER, List.of(new Change(1, null, 10, false)));
        addLoad(schema, KeyShape.INTEGER, List.of(new Change(1, null, 20, false)));
        ByteBuffer erasure = ResolutionStamp.encodeErasure(
                schema, VersionSet.EMPTY, /* minSnapshot= */ 9, /* version= */ 2, /* bucketCount= */ 1);
        segments.set(
                0,
                new KeySegment(
                        new SegmentSelection(Segment.open(SegmentSource.of(erasure)), VersionSet.of(1)), memory));
        TransactionSet none = TransactionSet.of(List.of());
        assertEquals(List.of(20L), readValues(new KeyView(tableSchema, segments, 2, none, EPOCH + 1, KeyBucket.ALL)));

        Segment lost = segments.removeLast().getSegment();
        assertThrows(
                CinderException.class, () -> new KeyView(tableSchema, segments, 1, none, EPOCH + 1, KeyBucket.ALL));
        Segment reassigned = lost.bindVersion(2, new TransactionId(SnapshotPositions.computePosition(EPOCH + 1, 5)));
        segments.add(new KeySegment(new SegmentSelection(reassigned, VersionSet.of(2)), memory));
        assertThrows(
                CinderException.class, () -> new KeyView(tableSchema, segments, 2, none, EPOCH + 1, KeyBucket.ALL));
    }

    @Test
    void dividesManyLoadsIntoKeyRanges() {
        var random = new SplittableRandom(1);
        TableSchema schema = createSchema(KeyShape.STRING, /* hasSequence= */ true);
        for (int round = 0; round < 2; round++) {
            for (int load = 0; load < 20; load++) {
                addLoad(schema, KeyShape.STRING, createChanges(random, 5_000, 420, /* hasSequence= */ true));
            }
            assertEquals(
                    4,
                    new ResolutionPass(createView(loads.size(), revertedIds), segments)
                            .startNextJoins()
                            .size());
            runPass(Integer.MAX_VALUE);
            checkView(loads.size(), revertedIds, "after the pass");
            checkView(loads.size() - 10, revertedIds, "within the pass");
        }
    }

    private void runSteps(KeyShape shape, int seed, int stepCount, int keyCount, int maxRowCount) throws IOException {
        var random = new SplittableRandom(seed);
        boolean hasSequence = seed % 3 != 0;
        TableSchema schema = createSchema(shape, hasSequence);
        for (int step = 0; step < stepCount; step++) {
            int choice = loads.size() < 2 ? -1 : random.nextInt(12);
            switch (choice) {
                case 0, 1, 2 -> runPass(random.nextInt(4) == 0 ? 1 : Integer.MAX_VALUE);
                case 3, 4 -> mergeSegments(schema, _ -> random.nextInt(4) > 0);
                case 5 -> revertedIds.add(new TransactionId(1 + random.nextInt(loads.size())));
                default -> {
                    List<Change> changes =
                            createChanges(random, keyCount, 1 + random.nextInt(maxRowCount), hasSequence);
                    if (runsDeletes && choice > 9) {
                        readVersions.put(loads.size() + 1, Math.max(1, loads.size() - random.nextInt(4)));
                        changes = changes.stream()
                                .collect(Collectors.toMap(
                                        Change::keyId,
                                        change -> new Change(change.keyId(), change.sequence(), change.value(), true),
                                        (first, _) -> first,
                                        TreeMap::new))
                                .values()
                                .stream()
                                .toList();
                    }
                    addLoad(schema, shape, changes);
                }
            }
            String context = "seed=%d step=%d".formatted(seed, step);
            checkView(loads.size(), revertedIds, context);
            checkView(
                    Math.max(1, loads.size() - random.nextInt(4)),
                    revertedIds.subList(0, Math.max(0, revertedIds.size() - random.nextInt(2))),
                    context);
        }
    }

    private static TableSchema createSchema(KeyShape shape, boolean hasSequence) {
        List<Column> columns = new ArrayList<>(List.of(
                new Column(0, "value", DataType.BIGINT, false), new Column(1, "sequence", DataType.BIGINT, true)));
        shape.types.forEach(type -> columns.add(new Column(columns.size(), "key" + columns.size(), type, true)));
        List<Integer> keyIds = IntStream.range(2, columns.size()).boxed().toList();
        return new TableSchema(0, columns, keyIds, keyIds, 1, null).toKeyTable(hasSequence ? 1 : null);
    }

    private List<Change> createChanges(SplittableRandom random, int keyCount, int rowCount, boolean hasSequence) {
        List<Change> changes = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            Long sequence = switch (hasSequence ? random.nextInt(20) : 0) {
                case 0, 1 -> null;
                case 2 -> Long.MIN_VALUE;
                default -> loads.size() + random.nextLong(-3, 4);
            };
            // Half of the changes of a large load have one key.
            long keyId = rowCount > 100_000 && random.nextBoolean() ? 8 : random.nextInt(1 + random.nextInt(keyCount));
            changes.add(new Change(keyId, sequence, nextValue++, random.nextInt(5) == 0));
        }
        return changes;
    }

    /// Its two segments can both have a key.
    private void addLoad(TableSchema schema, KeyShape shape, List<Change> changes) {
        tableSchema = schema;
        loads.add(changes);
        Integer readVersion = readVersions.get(loads.size());
        for (List<Change> part : Lists.partition(changes, Math.max(1, changes.size() * 3 / 4))) {
            ColumnBatch batch = ColumnBatch.create(schema.getColumnTypes(), 0);
            for (Change change : part) {
                List<@Nullable Object> row = new ArrayList<>(Arrays.asList(change.value(), change.sequence()));
                row.addAll(shape.createKey.apply(change.keyId()));
                row.addAll(List.of(change.isDelete(), readVersion == null ? change.value() << 20 : -readVersion));
                row.add(null);
                batch.addRow(row);
            }
            ByteBuffer bytes =
                    new BatchEncoder().encodeBatch(schema, batch).getFirst().bytes();
            Segment segment =
                    Segment.open(SegmentSource.of(bytes)).bindVersion(loads.size(), new TransactionId(loads.size()));
            segments.add(new KeySegment(new SegmentSelection(segment, VersionSet.of(loads.size())), memory));
        }
    }

    private KeyView createView(long version, List<TransactionId> reverts) {
        return new KeyView(tableSchema, segments, version, TransactionSet.of(reverts), EPOCH, KeyBucket.ALL);
    }

    /// A pass that ends early leaves its marks, as after a failed read.
    private void runPass(int maxStepCount) {
        var pass = new ResolutionPass(createView(loads.size(), revertedIds), segments);
        int stepCount = 0;
        for (List<KeyJoin> joins = pass.startNextJoins(); !joins.isEmpty(); joins = pass.startNextJoins()) {
            for (KeyJoin join : joins.reversed()) {
                for (boolean isFinished = false; !isFinished; ) {
                    isFinished = join.runStep();
                    if (Integer.bitCount(++stepCount) == 1) {
                        checkView(loads.size(), revertedIds, "during a pass");
                    }
                    if (stepCount == maxStepCount) {
                        return;
                    }
                }
            }
        }
    }

    private void mergeSegments(TableSchema schema, Predicate<KeySegment> isInput) throws IOException {
        KeyView view = createView(loads.size(), revertedIds);
        List<KeySegment> inputs = segments.stream()
                .filter(segment -> !view.isHistory(segment) && isInput.test(segment))
                .toList();
        List<SegmentSelection> winners = new ArrayList<>();
        List<SegmentSelection> losers = new ArrayList<>();
        inputs.forEach(segment -> view.splitRows(segment, winners, losers));
        segments.removeAll(inputs);
        addMerge(schema, winners, view.createStamp(Kind.CURRENT, view.getVersion()));
        addMerge(schema, losers, view.createStamp(Kind.HISTORY, view.getVersion()));
    }

    private void addMerge(TableSchema schema, List<SegmentSelection> inputs, ResolutionStamp stamp) throws IOException {
        var output = new ByteArrayOutputStream();
        if (new SegmentMerger()
                        .mergeKeySegments(
                                schema,
                                inputs,
                                stamp,
                                bytes -> output.write(bytes.array(), bytes.arrayOffset(), bytes.remaining()))
                > 0) {
            Segment segment = Segment.open(SegmentSource.of(ByteBuffer.wrap(output.toByteArray())));
            segment.verifyChecksums();
            segments.add(new KeySegment(new SegmentSelection(segment, VersionSet.ALL), memory));
        }
    }

    private void checkView(int version, List<TransactionId> reverts, String context) {
        Map<Long, Change> latest = new HashMap<>();
        Comparator<@Nullable Long> order = Comparator.nullsFirst(Comparator.naturalOrder());
        // A DELETE follows the load that it has read.
        for (int index : IntStream.range(0, version)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(load -> readVersions.getOrDefault(load + 1, load + 1))
                        .thenComparing(load -> readVersions.containsKey(load + 1)))
                .toList()) {
            if (!reverts.contains(new TransactionId(index + 1))) {
                loads.get(index)
                        .forEach(change -> latest.merge(
                                change.keyId(),
                                change,
                                (stored, added) ->
                                        order.compare(added.sequence(), stored.sequence()) < 0 ? stored : added));
            }
        }
        assertEquals(
                latest.values().stream()
                        .filter(change -> !change.isDelete())
                        .map(Change::value)
                        .sorted()
                        .toList(),
                readValues(createView(version, reverts)),
                "%s version=%d reverts=%s".formatted(context, version, reverts));
    }

    private static List<Long> readValues(KeyView view) {
        List<Long> result = new ArrayList<>();
        for (SegmentSelection selection : view.selectWinners(/* includesTombstones= */ false)) {
            Segment segment = selection.segment();
            for (int index = 0; index < segment.getRowGroupCount(); index++) {
                long[] values = readLongs(segment, index, new Column(0, "value", DataType.BIGINT, false));
                long[] versions = readLongs(segment, index, Segment.VERSION_COLUMN);
                RowMask.RowGroupMask mask =
                        Objects.requireNonNull(selection.mask()).openRowGroup(index);
                // As in a scan, batches end anywhere and lack the rows of other versions.
                for (int start = 0; start < segment.getRowCount(index); start += 1_000) {
                    int firstRow = start;
                    int[] offsets = IntStream.range(0, Math.min(1_000, segment.getRowCount(index) - start))
                            .filter(offset -> selection.versions().contains(versions[firstRow + offset]))
                            .toArray();
                    Arrays.stream(offsets, 0, mask.selectRows(start, offsets, offsets.length))
                            .forEach(offset -> result.add(values[firstRow + offset]));
                }
            }
        }
        Collections.sort(result);
        return result;
    }

    private static long[] readLongs(Segment segment, int rowGroupIndex, Column column) {
        var vector = new LongVector(column.type(), 0);
        segment.readChunk(rowGroupIndex, column).decodeRows(0, segment.getRowCount(rowGroupIndex), vector);
        return vector.getValues();
    }
}
