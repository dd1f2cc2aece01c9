# LOSS-44: a DELETE during an upgrade made its table unreadable for release 0.2.0

**Found by** an independent test of upgrades, run by a model.

**Symptom.** After `DELETE ... WHERE flag IN (0, 1, 2)` on an upgraded node and a rollback, each query of the table failed.

**Cause.** Release 0.2.0 cannot compile a list of numbers on a BOOLEAN. The correction was in the replica's evaluator, so
`ChangedFunctions` did not know of it, and the condition was stored at feature level 2.

**Fix.** `ChangedFunctions` treats that list as a corrected function: a `DELETE` with it needs level 3, and until then a query
evaluates it on the receiving node.

**Test.** `FunctionsTest.keepsNumericListOnBooleanOffReplicasAtLevel2`.

**Cost.** None: release 0.2.0 failed for such statements too.
