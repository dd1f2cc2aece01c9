package io.cinder.format;

import com.google.common.collect.Iterables;
import io.cinder.format.convert.FieldMapping;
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
public record ChangeOptions(
        MergeType mergeType,
        @Nullable String deleteCondition,
        @Nullable String sequenceColumnName,
        @Nullable Debezium debezium) {
    public static final ChangeOptions NONE = new ChangeOptions(MergeType.APPEND, null, null, null);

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
        return new ChangeOptions(
                mergeType, deleteCondition, Iterables.getFirst(sequenceNames, null), parseEnvelope(reader));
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
