# LIMIT-2: two senders on one host that name only a reused label

**Found by** an independent test of the known issues, run by a model.

**Symptom.** A stale commit published 50 rows of a batch of 100. The guards against doubled rows keep a StarRocks job from
restoring if a checkpoint needs two loads, or its proxy has several source addresses.

**Cause.** The requests of the StarRocks connector name neither their sender nor their transaction.

**Fix.** A successor that sends IDs is now [protected](loss-30-stale-two-phase-sender.md) from its first load. If its begin has the
header `previous_txn_id`, it is protected from the begin, so no stale request has any effect.

**Test.** `ReusedLabelTest.refusesSurvivingSenderFromTheBeginOfSuccessorThatStatesThePreviousId`.

**Cost.** Such a client must send `txn_id` with each later request.

**What no server can decide.** Each pair of runs has the same requests from the same addresses. They follow begin, load,
rollback and begin of one label, where A is the earlier sender and B its successor.

| Requests | One run | The other |
|---|---|---|
| load, prepare, commit | B restores, and must commit | A sends the rest of its batch, and must not |
| load, load, prepare, commit | B's buffer was full | A sent the first load, and B repeats its rows |
| load, prepare, rollback | A third sender discards B's failed checkpoint | A rolls back what B has checkpointed |
| load from another address | B, behind a proxy | A, on another machine |

The first and third are accepted, because the connector cannot restore otherwise. The others are refused, because that loses
availability and no rows.

**Rejected.** Requiring a prepare before a commit by label: A can send that too. Allowing several loads if the earlier transaction
was already prepared: A's commit could then publish B's first load, and a task that fails between checkpoints gains nothing.
Refusing the second load of every first transaction, so that such a job fails early: that stops jobs that never restore.
