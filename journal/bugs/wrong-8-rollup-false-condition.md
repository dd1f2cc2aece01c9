# WRONG-8: a false condition above ROLLUP returned a total row

**Found by** an independent test of queries, run by a model.

**Symptom.** `WHERE 1 = 0` on a `ROLLUP` returned a total of no rows.

**Cause.** A Calcite rule moved a condition without columns below the level that has no keys.

**Fix.** The project's [own planner](../own-planner.md). `FilterPushdown` passes only aggregates that have keys and no
`ROLLUP`.

**Test.** `QueryPlanningTest.filtersTotalRow`.

**Cost.** A condition on a `ROLLUP` never skips partitions.
