# PROMISE-19: twelve forms of documented SQL failed

**Found by** an independent test of queries, run by a model.

**Symptom.** Six forms gave status 500, such as a correlated subquery in each input of a `UNION ALL` and `flag IN (1, 2)`.
Others were refused, or raised an error for a row that did not need the value.

**Cause.** Calcite's conversion, simplification and decorrelation. `MembershipEvaluator` stored the 2 in a BOOLEAN vector.

**Fix.** The project's [own planner](../own-planner.md). It leaves `CASE` as it is, and checks the row count of a scalar
subquery in the outer expression. A list of BOOLEANs is evaluated as a plain `OR`.

**Test.** `QueryPlanningTest.answersDocumentedSyntax` and `raisesNoErrorForRowThatNeedsNoValue`.

**Cost.** Before feature level 3, the node that received the query checks the row count of a scalar subquery, so
the steps above that check do not run on the replicas.
