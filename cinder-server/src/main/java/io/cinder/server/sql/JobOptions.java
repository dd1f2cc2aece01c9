package io.cinder.server.sql;

import io.cinder.protocol.membership.FeatureLevel;
import java.util.Map;

/// Checks the input options of file and routine loads, which any node may run.
public final class JobOptions {
    private static final String LEVEL_2_OPTION = "skip_unknown_keys";

    private JobOptions() {}

    /// Throws if the cluster can have a node that does not know one of `options`.
    public static void checkEnabled(Map<String, String> options, StatementContext context) {
        if (options.keySet().stream().anyMatch(LEVEL_2_OPTION::equalsIgnoreCase)) {
            FeatureLevel.checkEnabled(
                    context.readCatalog().featureLevel(), FeatureLevel.LEVEL_2, "The option " + LEVEL_2_OPTION);
        }
    }
}
