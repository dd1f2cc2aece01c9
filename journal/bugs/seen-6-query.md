# SEEN-6: leads about queries

**Found by** independent tests of queries, of the manual and of connectors, run by models.

| Lead | Check | Result |
|---|---|---|
| One of 4,000 nested queries with seed 77 differs from DuckDB | Ran it in SQLite 3.54.1, with the view's rows from DuckDB | SQLite agrees with Cinder. DuckDB 1.5.1 loses the row of a correlated aggregate without input whose argument is a subquery. `QueryPlanningTest` has the reduced query. |
| `x = true` holds for the field 2 | Tests | A bug: [fixed](wrong-42-text-compared-with-boolean.md). |
| `SELECT (SELECT SUM(t.n)) FROM t` returns a row per input row | `QueryPlanningTest` | It returns one total. |
| `IN` and `EXISTS` fail for millions of inner keys | `StreamingMemoryTest` | [PROMISE-20](promise-20-query-memory.md). |
| The second scan of `TopGroups` may be untested | `TopGroupsTest` | It asserts the rows of both scans. |
| Calcite's decorrelator omits a permutation | Read the planner | Cinder now has its own decorrelators. |
| `ANTI` is taken as an alias; `COALESCE(ts, '...')` compares as text | Not repeated | The test of the manual found that MySQL 9.6 does the same. |
