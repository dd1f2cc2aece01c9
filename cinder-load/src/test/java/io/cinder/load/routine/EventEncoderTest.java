package io.cinder.load.routine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.PartitionUnit;
import io.cinder.core.schema.Partitioning;
import io.cinder.core.schema.TableSchema;
import io.cinder.load.pipeline.TaskWorkspace;
import io.cinder.load.transform.RowMapping;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import io.cinder.protocol.transaction.LoadCounters;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EventEncoderTest {
    private static final RoutineLoadSpec SPEC = new RoutineLoadSpec(
            "topic", "", List.of(), 1, new RoutineLoadSpec.ErrorTolerance(0, 0, 1), Map.of(), Map.of());
    private static final TableDefinition TABLE = new TableDefinition(
            "days",
            new TableSchema(
                    1,
                    List.of(new Column(0, "day", DataType.DATE, false)),
                    List.of(0),
                    List.of(0),
                    1,
                    new Partitioning(0, PartitionUnit.DAY)),
            1,
            Map.of());

    @Test
    void slicesBatchWithMorePartitionsThanATransactionMayCreate() {
        int maxPartitionCount = 7;
        var batch = new EventBatch(
                new TopicOffsets("topic", Map.of(0, TopicOffsets.Position.of(0), 1, TopicOffsets.Position.of(0))));
        for (int partition = 0; partition < 2; partition++) {
            for (int offset = 0; offset < 20; offset++) {
                batch.addEvent(
                        new EventBatch.Event(partition, offset, 0, 0),
                        UTF_8.encode(
                                LocalDate.ofEpochDay(20L * partition + offset).toString()));
            }
            batch.advancePartition(partition, 25, 0);
        }
        RowMapping mapping = EventEncoder.createMapping(SPEC, List.of(), List.of(TABLE), Instant.EPOCH);
        var encoder = new EventEncoder(new TaskWorkspace(1 << 20), List.of(List.of()));

        TopicOffsets position = batch.getStart();
        long rowCount = 0;
        for (var events = new PendingEvents(batch); events.hasRemaining(); ) {
            EventEncoder.Result result =
                    encoder.encodeEvents(events, mapping, SPEC.errorTolerance(), maxPartitionCount);
            assertThat(result.start()).isEqualTo(position);
            assertThat(result.segments()).hasSizeBetween(1, maxPartitionCount);
            position = result.end();
            rowCount += result.counters().loadedRowCount();
            assertThat(position.getOffsets().values().stream()
                            .mapToLong(offset -> Math.min(offset, 20))
                            .sum())
                    .isEqualTo(rowCount);
        }

        assertThat(position).isEqualTo(batch.getEnd());
    }

    @Test
    void countsExcludedInvalidRowOfMalformedRecordOnce() {
        LoadCounters counters = encodeValue(
                Map.of("format", "json", "columns", "day,kind", "preceding_filter", "kind = 'row'"),
                "[{\"day\":\"x\",\"kind\":\"trailer\"},{\"day\":\"2027-01-01\",\"kind\":\"row\"},{\"day\":]");

        assertThat(counters.loadedRowCount()).isZero();
        assertThat(counters.getTotalRowCount()).isEqualTo(3);
    }

    @Test
    void ignoresExecutableCommentUnlessItsStatementExpandedIt() {
        Map<String, String> properties = Map.of("where", "YEAR(day) > 2000 /*!50000 AND MONTH(day) = 1 */ AND TRUE");
        String value = "2027-01-01\n2027-02-01";

        assertThat(encodeValue(properties, value).loadedRowCount()).isEqualTo(2);
        assertThat(encodeValue(JobExpressions.expandComments(properties), value).loadedRowCount())
                .isEqualTo(1);
    }

    private static LoadCounters encodeValue(Map<String, String> properties, String value) {
        var spec = new RoutineLoadSpec(
                "topic",
                "",
                List.of(),
                1,
                new RoutineLoadSpec.ErrorTolerance(Long.MAX_VALUE, 1, 1),
                properties,
                Map.of());
        var batch = new EventBatch(new TopicOffsets("topic", Map.of(0, TopicOffsets.Position.of(0))));
        batch.addEvent(new EventBatch.Event(0, 0, 0, 0), UTF_8.encode(value));
        batch.advancePartition(0, 1, 0);
        return new EventEncoder(new TaskWorkspace(1 << 20), List.of(List.of()))
                .encodeEvents(
                        new PendingEvents(batch),
                        EventEncoder.createMapping(spec, List.of(), List.of(TABLE), Instant.EPOCH),
                        spec.errorTolerance(),
                        10)
                .counters();
    }
}
