# WRONG-6: a second USING join after an outer join lost matches

**Found by** an independent test of queries, run by a model.

**Symptom.** `sales FULL JOIN refunds USING (store_id) JOIN stores USING (store_id)` gave a total of 8 for 17.

**Cause.** Calcite compared the first column of that name, not the merged one.

**Fix.** The project's [own planner](../own-planner.md). `FromBinder` gives each join one merged column, which every
clause can name.

**Test.** `QueryPlanningTest.mergesColumnsOfUsing`.

**Cost.** See the planner's entry.
