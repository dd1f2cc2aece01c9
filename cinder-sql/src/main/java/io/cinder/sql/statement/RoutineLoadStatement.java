package io.cinder.sql.statement;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The statements that manage continuous loads from Kafka.
public sealed interface RoutineLoadStatement {
    /// @param properties the `PROPERTIES`, and the clauses under the names of the equivalent push options
    /// @param sourceProperties those of `FROM KAFKA`
    record Settings(Map<String, String> properties, Map<String, String> sourceProperties) {}

    record Create(QualifiedName job, QualifiedName table, Settings settings) implements RoutineLoadStatement {}

    record Alter(QualifiedName job, Settings settings) implements RoutineLoadStatement {}

    record Pause(QualifiedName job) implements RoutineLoadStatement {}

    record Resume(QualifiedName job) implements RoutineLoadStatement {}

    record Stop(QualifiedName job) implements RoutineLoadStatement {}

    /// @param jobName null for all jobs of the database
    record Show(@Nullable String databaseName, @Nullable String jobName, boolean includesStopped, RowFilter filter)
            implements RoutineLoadStatement {}

    record ShowOffsets(QualifiedName job, RowFilter filter) implements RoutineLoadStatement {}

    record ShowErrors(QualifiedName job, RowFilter filter) implements RoutineLoadStatement {}
}
