package io.cinder.load.routine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.ChunkParser;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.format.InputPlan;
import io.cinder.load.transform.RowMapping;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.routine.RoutineLoadSpec;
import io.cinder.protocol.routine.TopicOffsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ChangedColumnsTest {
    private static final TableDefinition TABLE = new TableDefinition(
            "items",
            new TableSchema(
                    1,
                    List.of(new Column(0, "id", DataType.INT, false), new Column(1, "note", DataType.STRING, true)),
                    List.of(0),
                    List.of(0),
                    1,
                    null),
            1,
            Map.of());

    @Test
    void refusesExpressionOnTheFieldOfADroppedColumn() {
        List<String> columnNames = List.of("id", "note", "sold_on");

        assertThatThrownBy(() -> createPlan(columnNames, Map.of("where", "sold_on < '2027-02-01'")))
                .hasMessageContainingAll("'sold_on'", "dropped");
        assertThat(createPlan(
                                columnNames,
                                Map.of("columns", "id, note, sold", "where", "CAST(sold AS DATE) < '2027-02-01'"))
                        .getColumns())
                .hasSize(3);
    }

    @Test
    void keepsHiddenColumnsAfterAColumnIsAdded() {
        InputPlan plan = createPlan(List.of("id"), Map.of("hidden_columns", "__op"));
        var batch = new EventBatch(new TopicOffsets("topic", Map.of(0, TopicOffsets.Position.of(0))));
        batch.addEvent(new EventBatch.Event(0, 0, 0, 0), UTF_8.encode("7,0"));
        ColumnBatch rows = plan.createBatch();

        assertThat(batch.parseValues(new ChunkParser(), plan, rows, Integer.MAX_VALUE, () -> {})
                        .rejectedRows())
                .isEmpty();
        assertThat(rows.getRow(0)).containsExactly(7L, null);
    }

    @Test
    void skipsTheFieldsOfDroppedColumnsAfterAColumnIsAdded() {
        InputPlan plan = createPlan(List.of("amount", "id", "tax"), Map.of());
        var batch = new EventBatch(new TopicOffsets("topic", Map.of(0, TopicOffsets.Position.of(0))));
        batch.addEvent(new EventBatch.Event(0, 0, 0, 0), UTF_8.encode("5,7,9"));
        ColumnBatch rows = plan.createBatch();

        batch.parseValues(new ChunkParser(), plan, rows, Integer.MAX_VALUE, () -> {});

        assertThat(rows.getRow(0)).containsExactly(7L, null);
        assertThat(createPlan(List.of("id", "tax"), Map.of("format", "json", "jsonpaths", "[\"$.a\", \"$.b\"]"))
                        .getColumns())
                .hasSize(2);
    }

    @Test
    void keepsSkippingUnknownKeysOnlyInAJobOfAnEarlierRelease() {
        Map<String, String> stated = Map.of("format", "json");

        assertThat(createPlan(List.of(), stated).getOptions().skipUnknownKeys()).isTrue();
        assertThat(createPlan(List.of(), JobDefaults.addCurrentDefaults(stated))
                        .getOptions()
                        .skipUnknownKeys())
                .isFalse();
    }

    @Test
    void keepsTheEscapesOfAnEarlierJobThatChangesAnotherDefault() {
        Map<String, String> stored = Map.of("escape", "\\");
        Map<String, String> altered = JobDefaults.applyChanges(stored, Map.of("skip_unknown_keys", "false"));

        assertThat(createPlan(List.of(), altered).getOptions().csvSyntax().escapeSequences())
                .isEqualTo(
                        createPlan(List.of(), stored).getOptions().csvSyntax().escapeSequences());
    }

    private static InputPlan createPlan(List<String> columnNames, Map<String, String> properties) {
        var spec = new RoutineLoadSpec(
                "topic", "", List.of(), 1, new RoutineLoadSpec.ErrorTolerance(0, 0, 1), properties, Map.of());
        return EventEncoder.createMapping(spec, columnNames, List.of(TABLE), Instant.EPOCH)
                .getInputPlan();
    }

    @Test
    void refusesOnlyAChangedTypeThatAnExpressionReads() {
        RowMapping mapping = RowMapping.create(
                InputOptions.parse(Map.of("where", "note > 'a'"), InputDialect.NATIVE),
                TABLE,
                List.of(),
                Instant.EPOCH);

        FieldTypeCheck.checkFields(mapping, Map.of("NOTE", DataType.ofVarchar(5), "id", DataType.DATE), Set.of());
        FieldTypeCheck.checkFields(mapping, Map.of("note", DataType.DATE), Set.of("where"));
        assertThatThrownBy(() -> FieldTypeCheck.checkFields(mapping, Map.of("note", DataType.DATE), Set.of("columns")))
                .hasMessageContainingAll("where", "'note'", "from DATE");
    }
}
