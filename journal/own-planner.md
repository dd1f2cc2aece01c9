# The project's own binder and decorrelator

WRONG-2 to WRONG-9 and PROMISE-19 had over a dozen causes in Calcite's validator, converter, rules and decorrelator. Most
came from columns that are addressed by position, and from rewrites that trust the placeholder types of a cached plan.

`io.cinder.sql.planner` now binds names, turns subqueries into joins, moves conditions and removes unused columns itself.
It keeps Calcite's classes only as the syntax tree. Replicas receive the same steps as before.

**Rejected.** Reshaping plans around each mistake: several are in private methods, which would have to be copied. Calcite's
other decorrelator [had already returned wrong rows](query-execution.md). Refusing the shapes: they are documented.

## Comparison with other engines

`DuckDbComparisonTest.returnsSameRowsForNestedQueries` generates subqueries in every clause, outer, `USING` and `LATERAL`
joins, `ROLLUP`, windows, views, set operations, NULLs and comparisons of mixed types. It alternates between the feature
levels. With the previous planner it fails.

100,000 further queries ran on 100 sets of tables (seeds 100 to 139, 200 to 239 and 300 to 319). The last 20,000 also used the
NULL of `(a, b) IN (subquery)`. PostgreSQL 15 got the queries that DuckDB 1.5 refused or answered differently, and SQLite 3.40
those that PostgreSQL refused.

| Outcome | Queries |
|---|---|
| Same rows as DuckDB; 74% of these results have rows | 93,120 |
| DuckDB refuses, mostly a subquery in the condition of an outer join; same rows as PostgreSQL | 5,846 |
| Both refuse, because a `FULL JOIN` has no equality; same rows as SQLite | 786 |
| Answered, but unchecked: all three refuse | 232 |
| DuckDB differs; same rows as PostgreSQL (7) or SQLite (1) | 8 |
| Refused: the levels of a `ROLLUP` over nested subqueries exceed 1,000 steps | 8 |

In four of the differences DuckDB loses the row of an empty correlated aggregate. In three it gives NULL for `(a, b) IN (subquery)`
although one column differs, and in one it sorts wrongly by a correlated `UNION` with an `OFFSET`.

With a node of this release beside nodes of 0.1.0, and then of 0.2.0, 403 of 403 queries had the expected rows.

The 22 queries of TPC-H at scale 0.01, and reconstructions of the 13 of SSB and the 43 of ClickBench, match DuckDB. Their
scans have the same columns and conditions as before, except that `COUNT(*)` reads none. The replicas send the same number
of rows, and fewer for TPC-H query 21.

## Second comparison, after the later planner fixes

Seeds 401 to 405 gave 20,000 queries each at commit ff6eea68. The test reported 7 differences and 14 refusals, so it fails for
each of these seeds. A replay with the same query engine sent the differences, and the queries that DuckDB 1.5.1 refuses, to
PostgreSQL 15.18 and SQLite 3.54. It found no wrong answer of Cinder.

| Outcome | Queries |
|---|---|
| Same rows as DuckDB; 74% of these results have rows | 93,032 |
| DuckDB refuses; same rows as PostgreSQL | 5,970 |
| Both refuse; same rows as SQLite | 704 |
| Answered, but unchecked: all three refuse | 273 |
| DuckDB differs; same rows as PostgreSQL | 7 |
| Refused: the levels of a `ROLLUP` exceed 1,000 steps | 11 |
| Refused: a `ROLLUP` repeats a key, as `a` and `x.a` after `USING (a)` | 3 |

Both refusals are [documented](../docs/sql.md).

In all seven differences DuckDB loses the one row of a correlated aggregate without `GROUP BY` whose input is empty. With that
aggregate rewritten as a scalar subquery, DuckDB returns Cinder's rows in each case. SQLite accepts two of the seven.

| Seed | Query index, from 0 | Position of the aggregate | Same rows as Cinder |
|---|---|---|---|
| 401 | 6,693 | Input of a `UNION` in a scalar subquery | PostgreSQL, SQLite |
| 402 | 8,935 | Derived table below a `LATERAL` `UNION ALL` | PostgreSQL |
| 403 | 5,828 | Input of a `LATERAL` `UNION ALL` | PostgreSQL |
| 403 | 9,536 | `LATERAL` join in a scalar subquery | PostgreSQL |
| 403 | 10,438 | Input of a `LATERAL` `INTERSECT` | PostgreSQL |
| 404 | 10,908 | Input of a `LATERAL` `UNION ALL` | PostgreSQL |
| 404 | 11,393 | Input of a `UNION ALL` in a scalar subquery | PostgreSQL, SQLite |

In this minimal case `t0` is empty. The result must have one row for each row of `t3`, but DuckDB returns none:

```sql
SELECT x.id, c FROM t3 x
JOIN LATERAL (SELECT MIN(n) c FROM t0 y WHERE y.n = x.a UNION ALL SELECT n FROM t0) z ON TRUE
```

## Cost

- Less is simplified. `CASE WHEN TRUE THEN 1 ELSE 'a' END` has the common type of both branches, like any other `CASE`.
- A correlation other than an equality reads the outer input twice, as before. An input with a `LIMIT`, a window or an
  inexact aggregate is held in memory instead, so that both reads see the same rows.
