# WRONG-38: regressions of the project's own planner

An independent test of queries, run by a model, compared [the new planner](../own-planner.md) with 0.2.0. No release had these
bugs. The comparison with other engines missed them: its tables are tiny, and it checks rows, not column types.

| Symptom | Cause | Fix |
|---|---|---|
| `a EXCEPT b EXCEPT SELECT '0'` kept rows of `b`, and such a `UNION` had duplicates | All inputs were cast to the type of the whole chain | The inputs so far are combined before an input that changes a type |
| A join on `a = b OR (a IS NULL AND b IS NULL)` or `(a = b) IS TRUE` timed out | It had no key | `Conditions` reduces these forms where only TRUE matters |
| A `USING` column had the type of one side | It was that side's column | It has the common type |
| A subquery failed, or timed out, on rows that an earlier `IN` or `EXISTS` removes | Its domain omitted earlier subqueries | The domain repeats those that remove rows |
| A filter on a view with a running total timed out | It reached the outer rows, but not their copy in the domain | `FilterPushdown` adds it to both |
| An unused subquery exceeded the memory limit | Its join stayed | `ColumnPruner` removes it |
| `EXISTS` with an outer column in an inner `ON` exceeded the memory limit | The many-to-many join ran before its keys were matched | It uses a domain if the keys come from several tables |

Each has a case in `QueryPlanningTest`.

**Rejected.** `COALESCE` for every `USING` column: a filter on it would reach no table. It remains where the type of a side
is unknown when the plan is cached. A domain also for keys of several tables in a `WHERE`: it needs memory for the outer
rows, which 0.2.0 did not.

**Cost.** A domain computes the earlier filtering subqueries again, which can double the plan each time. So it still omits
them once the outer rows have over 64 operators, and the subquery can then fail on a removed row.
