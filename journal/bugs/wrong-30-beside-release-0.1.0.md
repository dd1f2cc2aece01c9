# WRONG-30: doubled retries and differing functions beside release 0.1.0

**Found by** an independent test of the known issues, run by a model.

**Symptom.** At feature level 1, a retry without a label, or of Flink's batch mode, loaded twice. Arithmetic on NaN gave a value
or `NUMERIC_OVERFLOW`, and `DATE_FORMAT` with `yyyy-MM-dd` a date or the pattern, by the replica that answered.

**Cause.** Both label rules started at level 2. `ChangedFunctions` lacked floating-point arithmetic.

**Fix.** The label rules apply at every level. At level 1, a connector's retry also looks for earlier retries that a node of
0.1.0 has stored with their suffixes, and `allow-unlabelled-loads-before-finalizing` replaces the table property. The
receiving node evaluates every function of a floating-point value other than a comparison.

**Tests.** `FunctionsTest.keepsNewFunctionsOffReplicasAtLevel1`, `RollingUpgradeTest`.

**Cost.** Such queries move their rows to the receiving node until the upgrade is finalized.

**Remains.** Requests that a node of 0.1.0 receives. It loads retries twice, and it sends Java's date patterns to replicas as
they are. Those of 0.1.0 return the pattern as text, so no change in a later replica can make that query correct. Returning
the text there too would be consistent, but wrong on every replica, and also for later planners: they can substitute a
constant of a subquery for the pattern after its translation. Send requests to upgraded nodes.
