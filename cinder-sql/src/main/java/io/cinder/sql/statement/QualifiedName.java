package io.cinder.sql.statement;

import org.jspecify.annotations.Nullable;

/// `[database.]name`, for a table, a label or a job.
///
/// @param databaseName null for the session's current database
public record QualifiedName(@Nullable String databaseName, String name) {}
