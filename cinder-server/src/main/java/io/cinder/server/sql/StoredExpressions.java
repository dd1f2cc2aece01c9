package io.cinder.server.sql;

import io.cinder.protocol.membership.Feature;
import io.cinder.sql.planner.AddedSyntax;

/// Checks the expressions that a statement stores for other processes.
public final class StoredExpressions {
    private StoredExpressions() {}

    /// Throws if the cluster can have a process that lacks a function or an operator of `expression`.
    public static void checkEnabled(String expression, int featureLevel) {
        if (!Feature.ADDED_SYNTAX.isEnabled(featureLevel)) {
            AddedSyntax.findName(expression).ifPresent(name -> Feature.ADDED_SYNTAX.checkEnabled(featureLevel, name));
        }
    }
}
