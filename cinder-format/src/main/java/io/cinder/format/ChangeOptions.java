package io.cinder.format;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.format.convert.FieldMapping;
import io.cinder.format.value.Excerpts;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The options with which a load changes the rows of a key table.
///
/// @param deleteCondition for [MergeType#MERGE], the condition for a tombstone, which the caller evaluates
/// @param sequenceColumnName the column that the load expects to be the sequence column of its table
/// @param debezium present if the records of a routine load are change events of Debezium
/// @param isPartial whether a row keeps its stored values in the columns that the load does not name
public record ChangeOptions(
        MergeType mergeType,
        @Nullable String deleteCondition,
        @Nullable String sequenceColumnName,
        @Nullable Debezium debezium,
        boolean isPartial) {
    public static final ChangeOptions NONE = new ChangeOptions(MergeType.APPEND, null, null, null, false);

    public static final String PARTIAL_OPTION = "partial_columns";
    public static final String SEQUENCE_OPTION = "function_column.sequence_col";

    public enum MergeType {
        /// Only a delete flag makes a row a tombstone.
        APPEND,
        /// Every row is a tombstone.
        DELETE,
        MERGE
    }

    /// @param decimalEncoding that of the strings for DECIMAL columns in events without a schema; null if not stated
    public record Debezium(@Nullable DecimalEncoding decimalEncoding) {}

    public enum DecimalEncoding {
        /// The unscaled value, for the scale of the column.
        BASE64,
        TEXT
    }

    static ChangeOptions parse(OptionReader reader) {
        MergeType mergeType = reader.findText("merge_type")
                .flatMap(_ -> reader.parseOption(
                        text -> MergeType.valueOf(text.strip().toUpperCase(Locale.ROOT)),
                        "APPEND, DELETE or MERGE",
                        "merge_type"))
                .orElse(MergeType.APPEND);
        String deleteCondition = reader.findText("delete").orElse(null);
        OptionReader.checkOption(
                (mergeType == MergeType.MERGE) == (deleteCondition != null),
                "Option merge_type=MERGE and the condition in option delete require each other");
        List<String> sequenceNames = Stream.of(SEQUENCE_OPTION, "merge_condition")
                .flatMap(name -> reader.findText(name).stream())
                .map(name -> FieldMapping.normalizeName(name.replace("`", "")))
                .distinct()
                .toList();
        OptionReader.checkOption(
                sequenceNames.size() <= 1, "Option merge_condition contradicts its synonym " + SEQUENCE_OPTION);
        Debezium debezium = parseEnvelope(reader);
        boolean isPartial = parsePartial(reader);
        OptionReader.checkOption(debezium == null || !isPartial, "A partial update cannot have the option envelope");
        return new ChangeOptions(
                mergeType, deleteCondition, Iterables.getFirst(sequenceNames, null), debezium, isPartial);
    }

    private static boolean parsePartial(OptionReader reader) {
        Optional<String> mode = findChoice(reader, "unique_key_update_mode", "upsert", "update_fixed_columns");
        // StarRocks has these for speed alone.
        findChoice(reader, "partial_update_mode", "row", "column", "auto");
        findChoice(reader, "partial_update_new_key_behavior", "append");
        List<Boolean> statedValues = Stream.of(
                        reader.findFlag(PARTIAL_OPTION),
                        reader.findFlag("partial_update"),
                        mode.map(text -> !text.equalsIgnoreCase("upsert")))
                .flatMap(Optional::stream)
                .distinct()
                .toList();
        OptionReader.checkOption(
                statedValues.size() <= 1,
                "Options partial_columns, partial_update and unique_key_update_mode contradict each other");
        return statedValues.contains(true);
    }

    private static Optional<String> findChoice(OptionReader reader, String name, String... choices) {
        Optional<String> value = reader.findText(name);
        if (value.isPresent() && Stream.of(choices).noneMatch(value.get()::equalsIgnoreCase)) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "Option %s supports only %s, but is '%s'"
                            .formatted(name, String.join(", ", choices), Excerpts.formatText(value.get())));
        }
        return value;
    }

    private static @Nullable Debezium parseEnvelope(OptionReader reader) {
        String envelope = reader.findText("envelope").orElse("none");
        boolean isDebezium = envelope.equalsIgnoreCase("debezium");
        OptionReader.checkOption(
                isDebezium || envelope.equalsIgnoreCase("none"), "Option envelope must be debezium or none");
        Optional<DecimalEncoding> decimalEncoding = reader.parseOption(
                text -> DecimalEncoding.valueOf(text.toUpperCase(Locale.ROOT)), "base64 or text", "decimal_encoding");
        OptionReader.checkOption(
                isDebezium || decimalEncoding.isEmpty(), "Option decimal_encoding requires envelope=debezium");
        return isDebezium ? new Debezium(decimalEncoding.orElse(null)) : null;
    }
}
