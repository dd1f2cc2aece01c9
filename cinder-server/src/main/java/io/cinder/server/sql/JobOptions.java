package io.cinder.server.sql;

import com.google.common.collect.Maps;
import io.cinder.format.InputDialect;
import io.cinder.format.InputOptions;
import io.cinder.protocol.membership.Feature;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/// Checks the input options of file and routine loads, which any node may run.
public final class JobOptions {
    /// A node of release 0.3.0 would ignore these.
    private static final List<String> LEVEL_4_NAMES = List.of(
            "empty_value",
            "escape_sequences",
            "escape_unquoted",
            "null_value",
            "parse_json_strings",
            "truncate_timestamps");

    private static final List<String> EXPRESSION_NAMES = List.of("columns", "preceding_filter", "where");

    private JobOptions() {}

    /// Throws if the cluster can have a node that does not know one of `options`, whose names are normalized.
    public static void checkEnabled(Map<String, String> options, StatementContext context) {
        if ("avro".equalsIgnoreCase(options.get("format"))) {
            Feature.AVRO_JOBS.checkEnabled(context.readCatalog().featureLevel());
        }
        if (!Collections.disjoint(options.keySet(), LEVEL_4_NAMES)
                || Boolean.parseBoolean(options.get("empty_field_as_null"))) {
            Feature.INPUT_CONTRACTS.checkEnabled(context.readCatalog().featureLevel());
        }
        Map<String, String> expressionOptions = Maps.filterKeys(options, EXPRESSION_NAMES::contains);
        for (String expression :
                InputOptions.parse(expressionOptions, InputDialect.NATIVE).listExpressions()) {
            StoredExpressions.checkEnabled(expression, context.readCatalog().featureLevel());
        }
    }
}
