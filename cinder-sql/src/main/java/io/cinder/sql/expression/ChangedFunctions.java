package io.cinder.sql.expression;

import io.cinder.core.schema.DataType;
import java.util.Set;

/// The names of functions whose results have changed between releases.
///
/// A `DELETE` stores calls, and replicas evaluate the plans of other releases, so the results of a name never change. A
/// *corrected* function has a name of its own.
public final class ChangedFunctions {
    /// Gives `42`. The function `cast` gives `42.0`.
    static final String FLOAT_TO_TEXT = "float to text";

    static final String CORRECTED_SUFFIX = "#2";

    private static final Set<String> ADDED_FUNCTIONS = Set.of(
            "md5", "sha", "sha1", "sha2", "to_base64", "from_base64", "split_part", "regexp_extract", "time_slice");

    private ChangedFunctions() {}

    /// Returns whether release 0.3.0 lacks the scalar function with this SQL name.
    public static boolean isAdded(String function) {
        return ADDED_FUNCTIONS.contains(function) || NestedForms.listNames().contains(function);
    }

    static String getCorrectedName(String function) {
        return function + CORRECTED_SUFFIX;
    }

    static boolean isFloatToText(DataType source, DataType target) {
        return TypeRules.isFloatingPoint(source) && TypeRules.isString(target);
    }
}
