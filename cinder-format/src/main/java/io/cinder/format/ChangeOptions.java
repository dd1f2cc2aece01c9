package io.cinder.format;

import com.google.common.collect.Iterables;
import io.cinder.format.convert.FieldMapping;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The options with which a load changes the rows of a key table.
///
/// @param deleteCondition for [MergeType#MERGE], the condition for a tombstone, which the caller evaluates
/// @param sequenceColumnName the column that the load expects to be the sequence column of its table
public record ChangeOptions(
        MergeType mergeType,
        @Nullable String deleteCondition,
        @Nullable String sequenceColumnName) {
    public static final ChangeOptions NONE = new ChangeOptions(MergeType.APPEND, null, null);

    public static final String SEQUENCE_OPTION = "function_column.sequence_col";

    public enum MergeType {
        /// Only a delete flag makes a row a tombstone.
        APPEND,
        /// Every row is a tombstone.
        DELETE,
        MERGE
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
        return new ChangeOptions(mergeType, deleteCondition, Iterables.getFirst(sequenceNames, null));
    }
}
