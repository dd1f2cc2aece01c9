# WRONG-32: a recovery during a purge left replicas with different rows

**Found by** an independent test of the coordinators, run by a model.

**Symptom.** `recover --accept-data-loss` from a lagging coordinator lost a `DELETE` whose purge had begun. The rows returned on
the replicas that had not erased them yet, so answers depended on the replica.

**Cause.** A purge started once a majority had the removal, but a recovery may start from any member.

**Fix.** Before it erases a row, `TablePurge` appends a barrier and waits until every coordinator has it.

**Rejected.** Refusing segments that were erased in a lost part of the log: once all replicas have erased them, the table could
not be read, and so the `DELETE` not be repeated.

**Remains.** A recovery from an old copy of a disk, which is LIMIT-1.

**Test.** `PurgeFaultTest.erasesNoRowWhileOneCoordinatorLacksTheStartOfThePurge`.

**Cost.** While a coordinator is down, a purge erases nothing. It already could not finish.
