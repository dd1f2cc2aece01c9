# WRONG-2: a correlated subquery applied a projection twice

**Found by** an independent test of queries, run by a model.

**Symptom.** A total of `SUM(amount) * 100` from a `WITH` query was 3,000,000 for 30,000 if the select list also had a
correlated subquery.

**Cause.** Calcite merged the select list into the projection below it, and put the result on the unmerged input.

**Fix.** The project's [own planner](../own-planner.md). Columns have IDs instead of positions, so no expression can be
applied to another input.

**Test.** `QueryPlanningTest.appliesProjectionBelowCorrelatedSubqueryOnce`.

**Cost.** See the planner's entry.
