# WRONG-42: the text `2` was equal to TRUE

**Found by** an independent test of connectors, run by a model, as a lead.

**Symptom.** A load's `x = true` held for the fields `2` and `25`, although `2 = true` is false. The twin was a string column in a
query, a join or a `DELETE`.

**Cause.** The comparison cast the text to BOOLEAN, so that it could be `true`.

**Fix.** `BooleanText` reads it as a number, and the spellings of BOOLEAN as 1 and 0. A stored `DELETE` keeps its cast.

**Test.** `RowMappingTest.comparesAFieldWithABooleanAsANumber` and `ValueSemanticsTest.returnsValue`.

**Cost.** Before feature level 3, the node that received a query evaluates such a comparison, and a `DELETE` with one is refused.

**Regression.** An independent test of the query fixes, run by a model, found that `text IN (SELECT boolean)` and correlated
subqueries failed for `true`. `ComparisonKeys` made the BOOLEAN a DOUBLE key, so the join cast the text to DOUBLE. The key now stays
a BOOLEAN. Test: `ValueSemanticsTest.returnsValue`.
