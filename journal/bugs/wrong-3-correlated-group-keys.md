# WRONG-3: a subquery that named two GROUP BY keys read other columns

**Found by** an independent test of queries, run by a model.

**Symptom.** A target per store and SKU was NULL, and with one key in a nested subquery two stores' answers were swapped.

**Cause.** Calcite mapped only the first key from the input of the aggregate to its result.

**Fix.** The project's [own planner](../own-planner.md). `Grouping` replaces each key at any depth of subqueries. An
aggregate of only outer columns is computed by the outer query, which was the rest of WRONG-22.

**Test.** `QueryPlanningTest.readsGroupsOfOuterQuery`.

**Cost.** See the planner's entry.
