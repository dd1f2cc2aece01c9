# PROMISE-20: ordinary queries were refused for memory on an idle cluster

**Found by** independent tests of queries, of stress, of formats and of the manual, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| `COUNT(*)` of 2,000 columns failed | Calcite kept all columns if none was used | `ColumnPruner` of the [own planner](../own-planner.md) |
| `UNION ALL` of 12 months failed | All scans started at once, and each buffered rows | An input starts when it is read |
| `NOT IN` of 3,000 constants failed | Each condition was charged a result vector | Conditions share one, and `NOT IN` is a binary search |
| A frame up to `UNBOUNDED FOLLOWING` timed out for 60,000 rows | Each frame was added anew | `WindowFrame` keeps the aggregates of suffixes |
| `IN`, `EXISTS` and scalar subqueries failed for 3 outer rows and 6 million inner keys | All inner keys were grouped | `JoinKeyFilter` reads the outer rows first, and drops the other groups |

**Rejected.** Subtracting the value that leaves a frame: it loses the digits of doubles, and `MIN` has no inverse. Joining the
subquery with the outer keys in the plan: if the estimate is wrong, that holds a large outer input in memory. Never
broadcasting a subquery: the replicas would send the rows of the outer table for every small one.

**Test.** `StreamingMemoryTest` and `WindowFrameTest`.

**Cost.** Each input of a `UNION`, each level of a `ROLLUP`, and a grouped input of a join that no replica runs, adds a round
trip. Such a join reads ahead up to 1/16 of the query's memory. A frame whose start moves takes 64 bytes per row in it, and its sum
of doubles can differ in the last digit from that of 0.2.0.

**Large outer tables.** If the outer input was estimated above 100,000 rows, the subquery was grouped completely, to be sent to
the replicas, which failed even if the conditions kept three outer rows. After such a refusal, the query now runs again without
that broadcast, so that `JoinKeyFilter` applies. That costs the time of the first attempt.

**Removed rows.** If the outer rows had a plan of over 64 operators, a subquery that is correlated other than by equality also ran
for the rows that any earlier subquery removes, and raised their errors. Only filters of that same kind double the plan, so
`OuterRows` now counts only the operators that they repeat, and always keeps the filters before them. Each such subquery runs those
filters again. Test: `QueryPlanningTest.skipsCorrelatedSubqueryForRowsThatManyFiltersRemove`.

**Remains.** Beyond 64 repeated operators, it still runs for the rows that are removed by the first filter of that kind or by a later
subquery. Without the limit, `plansManyFiltersWithCorrelatedSubqueries` exceeded the node limit. A fix needs plans
that share an input without repeating it, and without holding all its rows.
