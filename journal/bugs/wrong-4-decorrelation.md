# WRONG-4: decorrelation gave wrong rows

**Found by** an independent test of queries, run by a model.

**Symptom.** A correlated subquery lost one of two equalities with the same outer column, sorted a window by another
column, summed 650 in a table whose total is 350, and lost the outer rows with an empty group.

**Cause.** Four mistakes in Calcite's experimental `TopDownGeneralDecorrelator`, and a wrong maximum row count of a
`FULL JOIN`.

**Fix.** The project's [own planner](../own-planner.md). `KeyDecorrelator` handles equalities, and `DomainDecorrelator`
all other shapes. An outer input whose rows could differ between two runs, such as a `LIMIT`, is computed once.

**Test.** `QueryPlanningTest.decorrelatesSubquery` and `choosesOuterRowsOnceForCorrelatedSubquery`.

**Cost.** See the planner's entry.
