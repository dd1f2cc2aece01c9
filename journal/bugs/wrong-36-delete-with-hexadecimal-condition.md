# WRONG-36: a DELETE counted rows that it did not delete

**Found by** an independent test of connectors, run by a model.

**Symptom.** `DELETE ... WHERE 0x41` reported all rows as deleted, and deleted none.

**Cause.** The count and the stored condition were bound separately. A hexadecimal literal at the root of an expression becomes
a string, so the stored one was `'A'`. The count also took a later time for `NOW()`.

**Fix.** Both go through `ScalarTranslator.castToBoolean`, in which the literal is a number, as in MySQL. The counts of a
`DELETE` use the time of its condition.

**Test.** `CorrectionStatementsTest.deletesTheRowsThatItCountsForEachTypeOfCondition`. No test covers `NOW()`.

**Cost.** None. An earlier `DELETE` keeps its stored condition.
