package io.cinder.query;

import io.cinder.core.schema.ViewDefinition;
import io.cinder.sql.planner.SessionValues;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The settings under which one query runs.
///
/// @param database the database of unqualified table names
/// @param timeZone the zone of `NOW`, `FROM_UNIXTIME` and `UNIX_TIMESTAMP`
/// @param replicaNumber if not null, each tablet is read from this replica only
/// @param timeout covers planning, execution and the reading of the result
/// @param storesResult whether the rows go into a table, so that their values must be exact
/// @param exactColumnIndexes the result columns that go into integer or DECIMAL columns
/// @param statementSnapshot null if the query is the only one of its statement
public record QuerySession(
        @Nullable String database,
        String user,
        ZoneId timeZone,
        @Nullable Integer replicaNumber,
        Duration timeout,
        AccessCheck accessCheck,
        SessionValues values,
        QueryCancellation cancellation,
        boolean storesResult,
        Set<Integer> exactColumnIndexes,
        @Nullable StatementSnapshot statementSnapshot) {

    /// Returns the session of a plan that another node has made, and whose tables it has checked.
    public static QuerySession ofAuthorizedPlan(String user, Duration timeout, QueryCancellation cancellation) {
        return new QuerySession(
                null,
                user,
                ZoneOffset.UTC,
                null,
                timeout,
                (_, _, _) -> {},
                SessionValues.NONE,
                cancellation,
                false,
                Set.of(),
                null);
    }

    public QuerySession withUser(String newUser) {
        return new QuerySession(
                database,
                newUser,
                timeZone,
                replicaNumber,
                timeout,
                accessCheck,
                values,
                cancellation,
                storesResult,
                exactColumnIndexes,
                statementSnapshot);
    }

    public QuerySession withTimeout(Duration newTimeout) {
        return new QuerySession(
                database,
                user,
                timeZone,
                replicaNumber,
                newTimeout,
                accessCheck,
                values,
                cancellation,
                storesResult,
                exactColumnIndexes,
                statementSnapshot);
    }

    /// Authorizes each table of a query. System tables filter their own rows, and are checked only within a view.
    @FunctionalInterface
    public interface AccessCheck {
        /// Throws `ACCESS_DENIED` unless the definer of `view`, or without one the user, may read the table.
        void checkSelect(String databaseName, String tableName, @Nullable ViewDefinition view);

        /// Returns whether the user may not read all that `view` reads from the table.
        default boolean isRestricted(String databaseName, String tableName, ViewDefinition view) {
            return false;
        }
    }
}
