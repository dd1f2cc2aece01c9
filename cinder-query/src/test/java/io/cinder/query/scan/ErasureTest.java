package io.cinder.query.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.batch.ColumnVector;
import io.cinder.core.codec.RecordCodec;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryShare;
import io.cinder.core.runtime.Environment;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.RowPredicate;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.query.memory.QueryMemoryPool;
import io.cinder.query.plan.PlanNode;
import io.cinder.query.plan.RowPredicates;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.planner.ExpressionParser;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.ColumnChunk;
import io.cinder.storage.segment.DeleteVector;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentEraser;
import io.cinder.storage.segment.SegmentMerger;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.SegmentVersion;
import io.cinder.storage.segment.VersionSet;
import io.cinder.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureTest {
    private static final int ROW_COUNT = 70_000;
    private static final long MIN_SNAPSHOT = 50;
    private static final TableSchema SCHEMA = new TableSchema(
                    1,
                    List.of(new Column(0, "id", DataType.BIGINT, false), new Column(1, "email", DataType.STRING, true)),
                    List.of(0),
                    List.of(1),
                    4,
                    null)
            .withSharedTablets(true);

    @Test
    void erasesMatchesOfEarlierLoadsWithTheirDictionaryEntries() throws IOException {
        // The later version has the lower transaction ID, like a load that was running during the delete.
        Segment merged = mergeSegments(createLoad(1, 20, ROW_COUNT), createLoad(2, 10, ROW_COUNT));
        Segment erased = eraseRows(merged, createDelete(20, "id % 3 = 0"));

        var expectedEmails = new HashSet<String>();
        IntStream.range(0, ROW_COUNT).forEach(id -> expectedEmails.add("2@" + id));
        IntStream.range(0, ROW_COUNT).filter(id -> id % 3 != 0).forEach(id -> expectedEmails.add("1@" + id));
        for (int index = 0; index < erased.getRowGroupCount(); index++) {
            ColumnChunk chunk = erased.readChunk(index, SCHEMA.columns().getLast());
            ColumnVector emails = ColumnVector.create(DataType.STRING, 0);
            chunk.decodeRows(0, chunk.getRowCount(), emails);
            assertThat(chunk.getDictionary().getEntryCount()).isEqualTo(chunk.getRowCount());
            assertThat(IntStream.range(0, chunk.getRowCount()))
                    .allMatch(row -> expectedEmails.remove(emails.getObject(row)));
        }
        assertThat(expectedEmails).isEmpty();
        assertThat(erased.readVersions()).extracting(SegmentVersion::rowCount).containsExactly(46_666L, 70_000L);
    }

    @Test
    void mergesEmptySegmentsAndRefusesEarlierSnapshots() throws IOException {
        Segment empty = mergeSegments(
                eraseRows(createLoad(1, 10, 5), createDelete(10, "TRUE")),
                eraseRows(createLoad(2, 11, 5), createDelete(11, "TRUE")));
        Segment merged = mergeSegments(empty, createLoad(3, 12, 2 * ROW_COUNT));

        assertThat(merged.readVersions()).extracting(SegmentVersion::rowCount).containsExactly(0L, 0L, 140_000L);
        assertThat(selectRowGroups(empty, MIN_SNAPSHOT).isEmpty()).isTrue();
        assertThat(selectRowGroups(merged, MIN_SNAPSHOT).cardinality()).isEqualTo(merged.getRowGroupCount());
        assertThatThrownBy(() -> selectRowGroups(empty, MIN_SNAPSHOT - 1)).hasMessageContaining("A purge has erased");
        assertThatThrownBy(() -> selectRowGroups(merged, MIN_SNAPSHOT - 1)).hasMessageContaining("A purge has erased");
    }

    @Test
    void keepsRowsForWhichConditionFails() {
        assertThat(
                        findRemovedRows(createLoad(1, 10, 5), createDelete(10, "id * 9223372036854775807 > 0"))
                                .get(0)
                                .stream())
                .containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id = 0 AND REGEXP_REPLACE(email, '[^0-9]', '') = '7'",
                "REGEXP_REPLACE(email, '[^0-9]', '') = '7'",
                "LPAD(email, 1 + id * 100000000, '0') = '7'",
                "CAST(email AS INT) = 7 AND id + 1 + 1 = 2"
            })
    void keepsRowsThatExceedValueLimits(String condition) {
        Segment segment = createLoad(1, 10, 3, id -> id == 0 ? "7" : "no phone, ".repeat(6000));

        assertThat(findRemovedRows(segment, createDelete(10, condition)).get(0).stream())
                .containsExactly(0);
    }

    @Test
    void sharesMemoryBetweenDeletes() {
        List<RowRemoval> deletes = IntStream.range(0, 100)
                .mapToObj(id -> createDelete(10, "LOWER(TRIM(email)) = '1@%d'".formatted(id)))
                .toList();

        assertThat(findRemovedRows(createLoad(1, 10, 5000), deletes, 4 << 20)
                        .get(0)
                        .getRowCount())
                .isEqualTo(100);
    }

    @Test
    void splitsBatchWhoseStringsExceedMemory() {
        Segment segment = createLoad(1, 10, 1000, id -> "x".repeat(20_000) + id % 2);
        List<RowRemoval> deletes = List.of(createDelete(10, "RIGHT(UPPER(email), 2) = 'X1'"));

        assertThat(findRemovedRows(segment, deletes, 4 << 20).values().stream()
                        .mapToInt(DeleteVector::getRowCount)
                        .sum())
                .isEqualTo(500);
    }

    @Test
    void failsInsteadOfKeepingRowWhenMemoryIsRefused() {
        Segment segment = createLoad(1, 10, 1, _ -> "x".repeat(500_000));
        List<RowRemoval> deletes = List.of(createDelete(10, "UPPER(email) <> ''"));

        assertThatThrownBy(() -> findRemovedRows(segment, deletes, 1 << 20))
                .hasMessageContaining("maxQueryMemoryBytes");
    }

    @Test
    void refusesDeepConditionButReadsStoredOne() {
        Expression condition =
                new Expression.Call("is null", List.of(new Expression.Reference(0, DataType.BIGINT)), DataType.BOOLEAN);
        Expression nested = condition;
        for (int depth = 0; depth < 505; depth++) {
            nested = new Expression.Call("not", List.of(nested), DataType.BOOLEAN);
        }
        Expression deep = new Expression.Call("and", List.of(nested, condition), DataType.BOOLEAN);
        var stored = new RowPredicate(
                SCHEMA.columns(), RecordCodec.of(Expression.class).encode(deep));
        var removal = new RowRemoval(TransactionSet.of(List.of(new TransactionId(10))), stored);

        assertThat(findRemovedRows(createLoad(1, 10, 5), removal)).isEmpty();
        assertThatThrownBy(() -> RowPredicates.encodeCondition(deep, SCHEMA.columns()))
                .hasMessageContaining("nested too deeply");
    }

    @Test
    void acceptsOnlyConditionsThatRelease020Decodes() {
        Expression condition =
                new Expression.Call("is null", List.of(new Expression.Reference(0, DataType.BIGINT)), DataType.BOOLEAN);
        while (condition.computeDepth() < RecordCodec.MAX_DEPTH - 1) {
            condition = new Expression.Call("not", List.of(condition), DataType.BOOLEAN);
        }
        byte[] stored =
                RowPredicates.encodeCondition(condition, SCHEMA.columns()).expression();
        var deeper = new Expression.Call("not", List.of(condition), DataType.BOOLEAN);

        assertThat(RecordCodec.of(Expression.class)
                        .decode(ByteBuffer.wrap(stored))
                        .computeDepth())
                .isEqualTo(RecordCodec.MAX_DEPTH - 1);
        assertThatThrownBy(() -> RowPredicates.encodeCondition(deeper, SCHEMA.columns()))
                .hasMessageContaining("nested too deeply");
    }

    private static Segment createLoad(long version, long transactionId, int rowCount) {
        return createLoad(version, transactionId, rowCount, id -> version + "@" + id);
    }

    private static Segment createLoad(long version, long transactionId, int rowCount, LongFunction<String> getEmail) {
        ColumnBatch batch = ColumnBatch.create(SCHEMA.getColumnTypes(), rowCount);
        LongStream.range(0, rowCount).forEach(id -> batch.addRow(List.of(id, getEmail.apply(id))));
        ByteBuffer bytes =
                new BatchEncoder().encodeBatch(SCHEMA, batch).getFirst().bytes();
        return Segment.open(SegmentSource.of(bytes)).bindVersion(version, new TransactionId(transactionId));
    }

    private static RowRemoval createDelete(long transactionId, String condition) {
        var binder = new ExpressionBinder(ZoneOffset.UTC, Instant.EPOCH, ExpressionBinder.Mode.QUERY);
        return new RowRemoval(
                TransactionSet.of(List.of(new TransactionId(transactionId))),
                RowPredicates.encodeCondition(
                        ExpressionParser.parseExpression(condition, SCHEMA.columns(), binder), SCHEMA.columns()));
    }

    private static Map<Integer, DeleteVector> findRemovedRows(Segment segment, RowRemoval removal) {
        return findRemovedRows(segment, List.of(removal), 16 << 20);
    }

    private static Map<Integer, DeleteVector> findRemovedRows(
            Segment segment, List<RowRemoval> removals, long maxQueryBytes) {
        Environment environment = new Simulation(1).addProcess("node").getEnvironment();
        MemoryPool pool = environment.memory().getPool(MemoryShare.QUERY);
        return new RemovedRowScanner(new QueryMemoryPool(pool, maxQueryBytes), new DeleteCache(environment, null))
                .resolveRemovals(new TabletId(1), removals)
                .resultNow()
                .findRemovedRows(segment, () -> {});
    }

    private static Segment eraseRows(Segment segment, RowRemoval removal) throws IOException {
        Map<Integer, DeleteVector> rows = findRemovedRows(segment, removal);
        ByteBuffer output = ByteBuffer.allocate(8 << 20);
        new SegmentEraser(SCHEMA, segment)
                .writeSegment(
                        VersionSet.ALL,
                        index -> rows.getOrDefault(index, DeleteVector.EMPTY),
                        MIN_SNAPSHOT,
                        output::put);
        return openSegment(output);
    }

    private static Segment mergeSegments(Segment... inputs) throws IOException {
        ByteBuffer output = ByteBuffer.allocate(8 << 20);
        new SegmentMerger()
                .mergeSegments(
                        SCHEMA,
                        Stream.of(inputs)
                                .map(input -> new SegmentSelection(input, VersionSet.ALL))
                                .toList(),
                        output::put);
        return openSegment(output);
    }

    private static Segment openSegment(ByteBuffer output) {
        Segment segment = Segment.open(SegmentSource.of(output.flip()));
        segment.verifyChecksums();
        return segment;
    }

    private static BitSet selectRowGroups(Segment segment, long snapshotIndex) {
        var scan = new PlanNode.TabletScan(SCHEMA.columns(), List.of(), List.of(), snapshotIndex);
        return new RowGroupSelector(scan, 0, RemovalList.EMPTY)
                .selectRowGroups(segment, new ScanRequest.TabletVersion(new TabletId(1), 3, false));
    }
}
