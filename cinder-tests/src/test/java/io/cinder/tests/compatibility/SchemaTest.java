package io.cinder.tests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.cinder.core.codec.TypeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaTest {
    private enum State {
        OPEN,
        CLOSED
    }

    private enum RenamedState {
        OPEN,
        ENDED
    }

    @TypeId(1)
    record Released(long start, long end) {}

    @TypeId(1)
    record Appended(
            long start,
            long end,
            List<State> history,
            @Nullable State state) {}

    @TypeId(2)
    record Renumbered(long start, long end) {}

    @TypeId(1)
    record Reordered(long end, long start) {}

    @TypeId(1)
    record Retyped(long start, @Nullable Long end) {}

    @TypeId(1)
    record Truncated(long start) {}

    @TypeId(1)
    record AppendedWithoutDefault(long start, long end, State state) {}

    record Identifier(long value) {}

    record ExtendedIdentifier(long value, int epoch) {}

    static List<Path> listSchemaFiles() throws IOException {
        return MoreFiles.listFiles(RecordSchemas.DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listSchemaFiles")
    void keepsTheMessagesAndStoredRecordsOfARelease(Path schemaFile) throws Exception {
        List<String> violations = new ArrayList<>();
        for (var schema : RecordSchemas.readSchemaFile(schemaFile).entrySet()) {
            violations.addAll(RecordSchemas.findViolations(Class.forName(schema.getKey()), schema.getValue()));
        }
        assertThat(violations).isEmpty();
    }

    @Test
    void acceptsAppendedComponents() {
        assertThat(findViolations(Released.class, Appended.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            classes = {Renumbered.class, Reordered.class, Retyped.class, Truncated.class, AppendedWithoutDefault.class})
    void reportsAnIncompatibleRecord(Class<?> changedType) {
        assertThat(findViolations(Released.class, changedType)).isNotEmpty();
    }

    @Test
    void reportsARenamedConstantAndAnExtendedIdentifier() {
        assertThat(findViolations(State.class, RenamedState.class))
                .singleElement()
                .asString()
                .endsWith("lost 'CLOSED'");
        assertThat(findViolations(Identifier.class, ExtendedIdentifier.class))
                .singleElement()
                .asString()
                .endsWith("lost 'identifier'");
    }

    @Test
    void findsTheUsesOfFormatsThatAReleaseLacks(@TempDir Path directory) throws IOException {
        Path schemaFile = Files.writeString(
                directory.resolve("schemas.txt"),
                "%s\n  0 long start\n  1 long end\n".formatted(Appended.class.getName()));
        List<String> names = new ArrayList<>();
        var formats = new UnreleasedFormats(schemaFile);

        formats.findUses(new Appended(1, 2, List.of(), null), names::add);
        assertThat(names).isEmpty();
        formats.findUses(
                List.of(new Appended(1, 2, List.of(), State.OPEN), Map.of(State.CLOSED, new Released(1, 2))),
                names::add);
        assertThat(names)
                .containsExactly("SchemaTest.Appended.state", "SchemaTest.State.CLOSED", "SchemaTest.Released");
    }

    private static List<String> findViolations(Class<?> releasedType, Class<?> changedType) {
        return RecordSchemas.findViolations(changedType, RecordSchemas.describeType(releasedType));
    }
}
