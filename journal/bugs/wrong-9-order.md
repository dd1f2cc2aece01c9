# WRONG-9: LIMIT lost an inner ORDER BY, and ORDER BY read an alias for a column

**Found by** an independent test of queries, run by a model.

**Symptom.** `LIMIT 1` on an ordered view returned an arbitrary row. `SELECT amount - discount AS amount ... ORDER BY
amount - discount` subtracted twice.

**Cause.** Calcite removes the sort of a subquery, and expands aliases anywhere in a key.

**Fix.** The project's [own planner](../own-planner.md). A `BoundQuery` carries its order to the `LIMIT`, window or
client that reads it. Within an expression a name is the column, as in MySQL, unless grouping makes that invalid.

**Test.** `QueryPlanningTest.ordersRows`.

**Cost.** A plain `SELECT` from an ordered view or subquery now sorts, so its rows must fit in memory.
