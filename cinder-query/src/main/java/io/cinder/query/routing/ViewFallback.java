package io.cinder.query.routing;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCategory;

/// Decides when a query that has failed on a materialized view runs again on the base table.
public final class ViewFallback {
    private ViewFallback() {}

    /// Returns whether a plan that has read a view and failed could succeed on the base table. Under overload, that
    /// would only add load.
    public static boolean canBaseTableHelp(CinderException failure) {
        return switch (failure.getCode()) {
            case VERSION_NOT_AVAILABLE, REPLICA_NOT_FOUND, UNREACHABLE, DISK_FAILURE, CORRUPT_DATA -> true;
            // The keys of removed rows stay in a view, and its sums are added in another order.
            default -> failure.getCode().getCategory() == ErrorCategory.INVALID_REQUEST;
        };
    }
}
