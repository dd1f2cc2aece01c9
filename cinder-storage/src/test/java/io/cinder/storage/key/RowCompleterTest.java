package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.LongVector;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.ColumnMask;
import io.cinder.core.schema.CurrentTimeDefault;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.KeyBucket;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.BucketFunction;
import io.cinder.storage.segment.ResolutionStamp;
import io.cinder.storage.segment.ResolutionStamp.Kind;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.VersionSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// Compares views of partial rows with a model that applies the changes one after the other.
class RowCompleterTest {
    private static final LocalDateTime START_TIME = LocalDateTime.parse("2027-01-08T10:00:00");
    private static final int SEQUENCE_INDEX = 1;
    private static final List<Column> COLUMNS = List.of(
            new Column(0, "id", DataType.BIGINT, false),
            new Column(1, "changed", DataType.BIGINT, true),
            new Column(2, "units", DataType.BIGINT, false),
            new Column(3, "note", DataType.STRING, true, "none"),
            new Column(4, "price", DataType.ofDecimal(38, 0), true),
            new Column(5, "created", DataType.ofDateTime(0), false, CurrentTimeDefault.TIMESTAMP));

    private record Change(List<@Nullable Object> values, boolean isDelete) {}

    /// @param readVersion that of an `UPDATE` or `DELETE`, or 0
    private record Load(List<Column> columns, List<Change> changes, int readVersion) {}

    private record Row(List<@Nullable Object> values, boolean isDelete, int rankedVersion) {}

    private final KeyMemory memory = KeyMemory.of(MemoryPool.createRoot("test", 1 << 30));
    private final KeyMemory scarceMemory = KeyMemory.of(MemoryPool.createRoot("test", 1 << 14));
    private final List<Load> loads = new ArrayList<>();
    private final List<TransactionId> reverts = new ArrayList<>();
    private final List<KeySegment> segments = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(0);
    private TableSchema schema = createSchema(/* hasSequence= */ false);
    private KeyBucket bucket = KeyBucket.ALL;
    private KeyBucket startBucket = KeyBucket.ALL;
    private int startVersion = 1;
    private int startRevertCount;
    private int erasureCount;

    /// One instance of each note keeps the model small.
    private List<String> notes = createNotes(0);

    @Test
    void returnsRowsOfModelThroughMergesRevertsSplitsAndErasures() throws IOException {
        int totalErasureCount = 0;
        for (int seed = 0; seed < Integer.getInteger("cinder.seedCount", 40); seed++) {
            var test = new RowCompleterTest();
            test.runSteps(seed, /* stepCount= */ 60, /* keyCount= */ 5 << seed % 5, /* maxRowCount= */ 60);
            totalErasureCount += test.erasureCount;
        }
        assertThat(totalErasureCount).isPositive();
    }

    @Test
    void completesLoadsWithSeveralRowGroups() throws IOException {
        random = new SplittableRandom(1);
        schema = createSchema(/* hasSequence= */ true);
        addLoad(createLoad(COLUMNS, 90_000, 70_000, 0));
        addLoad(createLoad(List.of(COLUMNS.get(0), COLUMNS.get(3)), 90_000, 70_000, 0));
        assertThat(segments.getLast().getSegment().getRowCount(0)).isLessThanOrEqualTo(2_048);
        addLoad(createLoad(List.of(COLUMNS.get(0), COLUMNS.get(2)), 90_000, 5_000, 0));

        checkView(3, reverts, bucket, "before the merge");
        mergeSegments(reverts);
        checkView(3, reverts, bucket, "after the merge");
    }

    @Test
    void returnsRowsOfModelFromDividedRowGroups() throws IOException {
        for (int seed = 0; seed < 4; seed++) {
            var test = new RowCompleterTest();
            test.notes = createNotes(140_000);
            test.runSteps(seed, /* stepCount= */ 20, /* keyCount= */ 60, /* maxRowCount= */ 80);
        }
    }

    @Test
    void boundsInheritedStringsOfEachRowGroup() {
        notes = createNotes(250_000);
        addLoad(createLoad(COLUMNS, 100, 60, 0));
        notes = createNotes(0);
        addLoad(createLoad(List.of(COLUMNS.get(0), COLUMNS.get(2)), 100, 300, 0));

        Segment completed = createView(2, reverts).getCompleter().openSegment(segments.getLast());

        for (int index = 0; index < completed.getRowGroupCount(); index++) {
            assertThat(completed.readChunk(index, COLUMNS.get(3)).getDictionarySizeBytes())
                    .isLessThanOrEqualTo(Math.min(4 << 20, completed.getMaxRowGroupBytes()));
        }
        checkView(2, reverts, bucket, "with long strings");
    }

    @Test
    void keepsRowGroupsWhenOnlyFewStringsAreLong() {
        addLoad(createLoad(COLUMNS, 5_000, 5_000, 0));
        notes = createNotes(900_000);
        addLoad(createLoad(COLUMNS, 5_000, 3, 0));
        notes = createNotes(0);
        addLoad(createLoad(List.of(COLUMNS.get(0), COLUMNS.get(2)), 5_000, 2_000, 0));

        assertThat(createView(3, reverts)
                        .getCompleter()
                        .openSegment(segments.getLast())
                        .getRowGroupCount())
                .isOne();
    }

    /// An expected failure of a known issue: one pass over the partial rows should read each stored chunk once.
    @Test
    void knownBugReadsInheritedChunkAgainForEachRowGroup() {
        addLoad(createLoad(COLUMNS, 90_000, 50_000, 0));
        addLoad(createLoad(List.of(COLUMNS.get(0), COLUMNS.get(3)), 90_000, 70_000, 0));
        Segment stored = segments.getFirst().getSegment();
        Multiset<Integer> readLengths = HashMultiset.create();
        var countingSource = new SegmentSource() {
            @Override
            public long getSizeBytes() {
                return stored.getSizeBytes();
            }

            @Override
            public ByteBuffer readRange(long offset, int length) {
                readLengths.add(length);
                return stored.getSource().readRange(offset, length);
            }
        };
        Segment counted = Segment.open(countingSource).bindVersion(1, new TransactionId(1));
        segments.set(0, new KeySegment(new SegmentSelection(counted, VersionSet.ALL), memory));
        readLengths.clear();
        counted.readChunk(0, COLUMNS.get(2));
        int chunkLength = Iterables.getOnlyElement(readLengths);

        Segment completed = createView(2, reverts).getCompleter().openSegment(segments.getLast());
        for (int index = 0; index < completed.getRowGroupCount(); index++) {
            completed.readChunk(index, COLUMNS.get(2));
        }

        assertThat(readLengths.count(chunkLength)).isGreaterThan(30);
    }

    @Test
    void refusesToCompleteRowsWhosePredecessorsAreErased() {
        addLoad(createLoad(COLUMNS, 1, 1, 0));
        addLoad(createLoad(COLUMNS.subList(0, 3), 1, 20, 0));
        segments.set(0, createErasure(VersionSet.of(1), VersionSet.EMPTY, 2));

        assertThatThrownBy(() -> readRows(createView(2, reverts))).hasMessageContaining("has erased");
        assertThat(segments.getLast().isObsolete()).isTrue();
    }

    private static List<String> createNotes(int paddingLength) {
        return IntStream.range(0, 40)
                .mapToObj(index -> "note-" + index + "x".repeat(paddingLength))
                .toList();
    }

    private static TableSchema createSchema(boolean hasSequence) {
        return new TableSchema(0, COLUMNS, List.of(0), List.of(0), 1, null)
                .toKeyTable(hasSequence ? SEQUENCE_INDEX : null);
    }

    private void runSteps(int seed, int stepCount, int keyCount, int maxRowCount) throws IOException {
        random = new SplittableRandom(seed);
        schema = createSchema(/* hasSequence= */ seed % 3 != 0);
        for (int step = 0; step < stepCount; step++) {
            switch (loads.size() <= startVersion ? -1 : random.nextInt(15)) {
                case 0, 1 -> runPass();
                case 2, 3, 4 -> mergeSegments(drawReverts());
                case 5 -> reverts.add(new TransactionId(random.nextInt(startVersion + 1, loads.size() + 1)));
                case 6 -> expireHistory();
                case 7 -> bucket = seed % 2 == 0 ? bucket : new KeyBucket(0, Math.min(4, 2 * bucket.count()));
                default -> {
                    int readVersion = loads.isEmpty() || random.nextInt(6) > 0
                            ? 0
                            : Math.max(1, loads.size() - random.nextInt(3));
                    List<Column> columns = COLUMNS.stream()
                            .filter(column -> column.id() == 0 || random.nextInt(3) > 0)
                            .toList();
                    addLoad(createLoad(columns, keyCount, 1 + random.nextInt(maxRowCount), readVersion));
                }
            }
            String context = "seed=%d step=%d".formatted(seed, step);
            checkView(loads.size(), reverts, bucket, context);
            checkView(
                    Math.max(startVersion, loads.size() - random.nextInt(6)),
                    drawReverts(),
                    random.nextBoolean() ? startBucket : bucket,
                    context);
        }
    }

    /// Returns those of a snapshot within the history.
    private List<TransactionId> drawReverts() {
        return reverts.subList(0, Math.max(startRevertCount, reverts.size() - random.nextInt(2)));
    }

    /// A statement writes each key once, and with its sequence value.
    private Load createLoad(List<Column> columns, int keyCount, int rowCount, int readVersion) {
        List<Change> changes = new ArrayList<>();
        Set<Long> keys = new HashSet<>();
        for (int index = 0; index < rowCount; index++) {
            long value = random.nextInt(1_000_000);
            List<@Nullable Object> values = Arrays.asList(
                    (long) random.nextInt(keyCount),
                    random.nextInt(10) == 0 ? null : loads.size() + random.nextLong(-4, 5),
                    value,
                    value % 5 == 0 ? null : notes.get((int) value % notes.size()),
                    value % 7 == 0 ? null : BigDecimal.valueOf(value).pow(5),
                    START_TIME.minusSeconds(value));
            if (keys.add((Long) values.getFirst()) || readVersion == 0) {
                changes.add(new Change(values, random.nextInt(6) == 0));
            }
        }
        return new Load(
                COLUMNS.stream()
                        .filter(column ->
                                columns.contains(column) || (readVersion > 0 && column.id() == SEQUENCE_INDEX))
                        .toList(),
                changes,
                readVersion);
    }

    private void addLoad(Load load) {
        loads.add(load);
        int version = loads.size();
        String mask = load.columns().equals(COLUMNS)
                ? null
                : ColumnMask.create(schema, load.columns(), START_TIME.plusSeconds(version))
                        .formatText();
        ColumnBatch batch = ColumnBatch.create(schema.getColumnTypes(), 0);
        for (Change change : load.changes()) {
            List<@Nullable Object> row = new ArrayList<>(change.values());
            row.add(change.isDelete());
            row.add(load.readVersion() > 0 ? -load.readVersion() : batch.getRowCount());
            row.add(mask);
            batch.addRow(row);
        }
        ByteBuffer bytes =
                new BatchEncoder().encodeBatch(schema, batch).getFirst().bytes();
        addSegment(Segment.open(SegmentSource.of(bytes)).bindVersion(version, new TransactionId(version)));
    }

    private void addSegment(Segment segment) {
        boolean isScarce = segment.getRowCount() < 100 && random.nextInt(4) == 0;
        segments.add(new KeySegment(new SegmentSelection(segment, VersionSet.ALL), isScarce ? scarceMemory : memory));
    }

    private KeyView createView(long version, List<TransactionId> viewReverts) {
        return createView(version, viewReverts, bucket);
    }

    private KeyView createView(long version, List<TransactionId> viewReverts, KeyBucket viewBucket) {
        return new KeyView(
                schema, List.copyOf(segments), version, TransactionSet.of(viewReverts), /* epoch= */ 0, viewBucket);
    }

    private void runPass() {
        var pass = new ResolutionPass(createView(loads.size(), reverts), segments);
        for (List<KeyJoin> joins = pass.startNextJoins(); !joins.isEmpty(); joins = pass.startNextJoins()) {
            joins.forEach(join -> {
                while (!join.runStep()) {}
            });
        }
    }

    /// Like a rowset, the inputs have all rows of their versions, except for those in history segments.
    private void mergeSegments(List<TransactionId> knownReverts) throws IOException {
        KeyView view = createView(loads.size(), knownReverts);
        long firstVersion = random.nextInt(loads.size());
        for (KeySegment segment : segments.stream()
                .filter(KeySegment::hasRows)
                .sorted(Comparator.comparingLong(other -> -other.getVersions().getMaxVersion()))
                .toList()) {
            if (segment.getVersions().getMaxVersion() >= firstVersion) {
                firstVersion = Math.min(firstVersion, segment.getVersions().getMinVersion());
            }
        }
        List<SegmentSelection> winners = new ArrayList<>();
        List<SegmentSelection> losers = new ArrayList<>();
        for (KeySegment segment : List.copyOf(segments)) {
            if (segment.hasRows()
                    && !view.isHistory(segment)
                    && segment.getVersions().getMinVersion() >= firstVersion) {
                view.splitRows(segment, winners, losers);
                segments.remove(segment);
            }
        }
        for (Kind kind : List.of(Kind.CURRENT, Kind.HISTORY)) {
            var output = new ByteArrayOutputStream();
            long rowCount = new SegmentMerger()
                    .mergeKeySegments(
                            schema,
                            kind == Kind.CURRENT ? winners : losers,
                            view.createStamp(kind, loads.size()),
                            bytes -> output.write(bytes.array(), bytes.arrayOffset(), bytes.remaining()));
            if (rowCount > 0) {
                addSegment(Segment.open(SegmentSource.of(ByteBuffer.wrap(output.toByteArray()))));
            }
        }
    }

    private void expireHistory() {
        startVersion = Math.max(startVersion, loads.size() - random.nextInt(4));
        startRevertCount = drawReverts().size();
        startBucket = random.nextBoolean() ? startBucket : bucket;
        KeyView startView = createView(startVersion, reverts.subList(0, startRevertCount), startBucket);
        KeyView currentView = createView(startVersion, reverts, startBucket);
        if (!new KeyRewrites.History(startView, currentView, 1).allowsErasure()) {
            return;
        }
        segments.replaceAll(segment -> {
            if (!startView.isHistory(segment) || !currentView.isHistory(segment)) {
                return segment;
            }
            erasureCount++;
            return createErasure(segment.getVersions(), startView.getRevertedVersions(), startVersion);
        });
    }

    private KeySegment createErasure(VersionSet versions, VersionSet revertedVersions, long version) {
        ByteBuffer bytes = ResolutionStamp.encodeErasure(
                schema, revertedVersions, /* minSnapshot= */ 1, version, startBucket.count());
        return new KeySegment(new SegmentSelection(Segment.open(SegmentSource.of(bytes)), versions), memory);
    }

    private void checkView(int version, List<TransactionId> viewReverts, KeyBucket viewBucket, String context) {
        Map<Object, Row> rows = new HashMap<>();
        for (int loadVersion = 1; loadVersion <= version; loadVersion++) {
            if (!viewReverts.contains(new TransactionId(loadVersion))) {
                applyLoad(loadVersion, rows);
            }
        }
        List<String> expected = rows.values().stream()
                .filter(row -> !row.isDelete()
                        && viewBucket.containsHash(BucketFunction.computeHash(
                                List.of(DataType.BIGINT), row.values().subList(0, 1))))
                .map(row -> row.values().toString())
                .sorted()
                .toList();
        assertEquals(
                expected,
                readRows(createView(version, viewReverts, viewBucket)),
                () -> "%s version=%d reverts=%s".formatted(context, version, viewReverts));
    }

    private void applyLoad(int version, Map<Object, Row> rows) {
        Load load = loads.get(version - 1);
        boolean ranksBySequence =
                schema.findSequenceColumn().isPresent() && load.columns().contains(COLUMNS.get(SEQUENCE_INDEX));
        Comparator<List<@Nullable Object>> order = ranksBySequence
                ? Comparator.comparing(
                        values -> (Long) values.get(SEQUENCE_INDEX), Comparator.nullsFirst(Comparator.naturalOrder()))
                : (_, _) -> 0;
        // The rows of a statement follow those of the version that it has read.
        int rankedVersion = load.readVersion() > 0 ? 2 * load.readVersion() + 1 : 2 * version;
        for (Change change : load.changes().stream()
                .sorted(Comparator.comparing(Change::values, order))
                .toList()) {
            Row stored = rows.get(change.values().getFirst());
            int comparison = stored == null ? 1 : order.compare(change.values(), stored.values());
            if (stored != null && (comparison < 0 || (comparison == 0 && rankedVersion < stored.rankedVersion()))) {
                continue;
            }
            List<@Nullable Object> values = stored == null || stored.isDelete()
                    ? Arrays.asList(null, null, 0L, "none", null, START_TIME.plusSeconds(version))
                    : new ArrayList<>(stored.values());
            if (stored != null && schema.findSequenceColumn().isPresent()) {
                values.set(SEQUENCE_INDEX, stored.values().get(SEQUENCE_INDEX));
            }
            load.columns()
                    .forEach(column -> values.set(column.id(), change.values().get(column.id())));
            rows.put(requireNonNull(values.getFirst()), new Row(values, change.isDelete(), rankedVersion));
        }
    }

    private static List<String> readRows(KeyView view) {
        List<String> rows = new ArrayList<>();
        List<Column> columns = Stream.concat(COLUMNS.stream(), Stream.of(Segment.VERSION_COLUMN))
                .toList();
        for (SegmentSelection selection : view.selectWinners(/* includesTombstones= */ false)) {
            Segment segment = selection.segment();
            for (int index = 0; index < segment.getRowGroupCount(); index++) {
                int rowCount = segment.getRowCount(index);
                ColumnBatch batch = ColumnBatch.create(Lists.transform(columns, Column::type), 0);
                for (int column = 0; column < columns.size(); column++) {
                    segment.readChunk(index, columns.get(column)).decodeRows(0, rowCount, batch.getVector(column));
                }
                long[] versions = ((LongVector) batch.getVectors().getLast()).getValues();
                int[] offsets = IntStream.range(0, rowCount)
                        .filter(row -> selection.versions().contains(versions[row]))
                        .toArray();
                int count = requireNonNull(selection.mask()).openRowGroup(index).selectRows(0, offsets, offsets.length);
                Arrays.stream(offsets, 0, count)
                        .forEach(row -> rows.add(Lists.transform(
                                        batch.getVectors().subList(0, COLUMNS.size()), vector -> vector.getObject(row))
                                .toString()));
            }
        }
        Collections.sort(rows);
        return rows;
    }
}
