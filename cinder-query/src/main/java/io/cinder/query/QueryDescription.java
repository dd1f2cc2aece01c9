package io.cinder.query;

import java.util.List;

/// What a client needs to prepare a statement. The type of a column that depends on a parameter is provisional.
public record QueryDescription(List<ResultColumn> columns, int parameterCount) {}
