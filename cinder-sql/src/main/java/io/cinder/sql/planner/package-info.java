/// Turns query text into relational algebra with Apache Calcite.
///
/// Calcite resolves names, checks grouping, removes subqueries and moves filters. It sees every value as `ANY` and
/// every literal and function as opaque, so types and semantics are defined in [io.cinder.sql.expression] alone.
@NullMarked
package io.cinder.sql.planner;

import org.jspecify.annotations.NullMarked;
