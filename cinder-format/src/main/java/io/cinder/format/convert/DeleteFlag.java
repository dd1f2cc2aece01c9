package io.cinder.format.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.format.value.InvalidValueException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// A field with which a source marks a row as a deletion. Skipping it would load the deletion as a second row.
public enum DeleteFlag {
    /// Those of the Doris and StarRocks connectors. Debezium also writes its operation as `__op`.
    CONNECTOR(
            "__DORIS_DELETE_SIGN__ or __op",
            "the flag must be 0",
            DeleteFlag.KEY_TABLE_EXCEPTION,
            "__DORIS_DELETE_SIGN__",
            "__op"),

    /// Those of Debezium's flattened records, Airbyte, Stitch, Fivetran, PeerDB, Hudi, Delta Lake and Snowflake.
    CHANGE_CAPTURE(
            "__deleted or another delete flag",
            "the flag must be false, 0, insert or NULL",
            DeleteFlag.KEY_TABLE_EXCEPTION,
            "__deleted",
            "_ab_cdc_deleted_at",
            "_sdc_deleted_at",
            "_fivetran_deleted",
            "_peerdb_is_deleted",
            "_hoodie_is_deleted",
            "_change_type",
            "metadata$action"),

    /// The operation in Debezium's envelope. The key is common, so it is a flag only beside `before` or `after`.
    ENVELOPE(
            "op",
            "the change event is a deletion or truncation",
            "in a routine load with envelope=debezium for a key table");

    private static final String KEY_TABLE_EXCEPTION =
            "by a flag among the fields of a row for a PRIMARY KEY or UNIQUE KEY table";

    /// The output column that a [#CONNECTOR] or [#CHANGE_CAPTURE] flag of text input sets. Without it, a deletion is an
    /// invalid row. No field can match its name, which contains NUL.
    public static final Column OUTPUT_COLUMN = new Column(0, "delete flag\0", DataType.BOOLEAN, false, "false");

    /// No deletion: 0, and Debezium's create, read and update.
    private static final String KEPT_OPERATIONS = "0cru";

    private static final int UNICODE_ESCAPE_LENGTH = 6;
    /// `d` and `t` as escape sequences of JSON.
    private static final List<String> ESCAPED_DELETIONS = List.of("\\u0064", "\\u0074");

    private static final List<byte[]> KEPT_WORDS = Stream.of("", "0", "f", "false", "insert", "\\n")
            .map(word -> word.getBytes(ISO_8859_1))
            .toList();

    private final String description;
    private final String requirement;
    private final String exception;
    private final ImmutableList<String> names;

    DeleteFlag(String description, String requirement, String exception, String... names) {
        this.exception = exception;
        this.description = description;
        this.requirement = requirement;
        this.names = ImmutableList.copyOf(names);
    }

    public static Optional<DeleteFlag> findFlag(String name) {
        return Stream.of(values())
                .filter(flag -> flag.names.stream().anyMatch(name::equalsIgnoreCase))
                .findFirst();
    }

    /// Returns whether a [#CONNECTOR] flag that consists of `character` marks a row that is no deletion.
    public static boolean isKeptOperation(int character) {
        return KEPT_OPERATIONS.indexOf(character) >= 0;
    }

    public List<String> getNames() {
        return names;
    }

    public String getDescription() {
        return description;
    }

    public String formatCause() {
        return requirement + "; deletes are not supported, except " + exception;
    }

    /// Returns whether `text`, the value of this flag in a load into a key table, makes its row a tombstone.
    public boolean parseOperation(String text) throws InvalidValueException {
        return switch (Ascii.toLowerCase(text)) {
            case "", "\\n", "0", "f", "false", "c", "r", "u", "insert", "upsert" -> false;
            case "1", "true" -> true;
            // As an operation, `t` is a truncation, and the updates of Snowflake are deletions in no defined order.
            case String word
            when this == CONNECTOR ? word.equals("d") || word.equals("delete") : word.equals("t") -> true;
            default ->
                throw new InvalidValueException(
                        "the flag must be 0, 1, false or true; for other values, name the field in columns, and set merge_type=MERGE with a delete condition");
        };
    }

    /// @param end in the form of [FieldTable], but not [FieldTable#MISSING]
    /// @param keepsChangeEvents see [Tokenizer#keepsChangeEvents]
    public boolean marksDeletion(byte[] buffer, int start, int end, boolean keepsChangeEvents) {
        return switch (this) {
            case CONNECTOR ->
                end != start + 1 || !(keepsChangeEvents ? isKeptOperation(buffer[start]) : buffer[start] == '0');
            case CHANGE_CAPTURE -> end != FieldTable.NULL && !isKeptWord(buffer, start, end);
            case ENVELOPE ->
                end == start + 1
                        ? buffer[start] == 'd' || buffer[start] == 't'
                        : -end == start + UNICODE_ESCAPE_LENGTH
                                && ESCAPED_DELETIONS.contains(
                                        new String(buffer, start, UNICODE_ESCAPE_LENGTH, ISO_8859_1));
        };
    }

    private static boolean isKeptWord(byte[] buffer, int start, int end) {
        for (byte[] word : KEPT_WORDS) {
            int index = 0;
            while (index < word.length && Ascii.toLowerCase((char) buffer[start + index]) == word[index]) {
                index++;
            }
            if (index == word.length && end == start + index) {
                return true;
            }
        }
        return false;
    }
}
