# WRONG-7: logical operators returned their numeric operand

**Found by** an independent test of queries, run by a model.

**Symptom.** `SUM(quantity IS TRUE)` of 5, 0 and 7 was 12. `IFNULL(discount, FALSE) = TRUE` matched every discount but 0.

**Cause.** Calcite assumes that the operands of logical operators are BOOLEAN, and simplifies `x IS TRUE` and `TRUE = x`
to `x`. The parser converted numbers only in conditions, and `IF` and `COALESCE` were declared BOOLEAN by their last argument.

**Fix.** The project's [own planner](../own-planner.md) makes no rewrite that depends on a type, and `ExpressionBinder` converts
the operands of logical operators.

**Failed attempt.** Hiding numbers and BOOLEANs from Calcite behind opaque calls. An independent test of the fix, run by a
model, found that `id > 0 AND status = TRUE` still selected every status but 0.

**Test.** `NumericConditionTest` and `QueryPlanningTest.comparesNumberWithTrueInConjunction`.

**Cost.** None. A stored `DELETE` keeps the expression that was bound for it.
