package io.cinder.query;

import io.cinder.core.schema.DataType;

/// A column of a query result or of a system table.
public record ResultColumn(String name, DataType type, boolean nullable) {}
