# WRONG-5: IN and EXISTS repeated rows, and were wrong around NULL

**Found by** an independent test of queries, run by a model.

**Symptom.** `store_id IN (SELECT store_code ...)` doubled a total if the codes had `'1'` and `'001'`.
`NOT COALESCE(x IN (subquery), FALSE)` returned no rows if the subquery had a NULL.

**Cause.** The subquery was deduplicated before its values were converted. Calcite treated NULL as TRUE anywhere below `NOT`.

**Fix.** The project's [own planner](../own-planner.md). A subquery is grouped by a `ComparisonKey`, which has the type of
the comparison. `IN` has three values except directly below the `AND` and `OR` of a condition.

**Test.** `QueryPlanningTest.testsMembershipOnceForEachRow`.

**Cost.** See the planner's entry.
