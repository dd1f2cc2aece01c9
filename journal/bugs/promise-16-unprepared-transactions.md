# PROMISE-16: unprepared transactions outlived their clients, or failed after a move

**Found by** independent tests of the manual and of the known issues, run by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A push that failed in a coordinator outage held its label for 600 s | Its begin was logged later, and the leader reported only one-phase orphans | It also reports two-phase transactions without a finished write. Their node aborts those whose IDs it gave to no client | `OrphanedTransactionTest.abortsTwoPhaseTransactionOfFailedBeginAndKeepsIdleOne` |
| The same, found by reading, if the node fails between the write and the prepare | Only a running write tied a transaction to a node | From feature level 3, a push stays tied to its node until it is prepared | `PreparedTransactionTest.abortsPushWhoseLoaderRestartsBetweenItsWriteAndItsPrepare` |
| A push became prepared after its client had left | The check preceded a log entry and a round to the replicas | It directly precedes the prepare's entry | `OrphanedTransactionTest.abortsTwoPhasePushWhoseClientDisconnectsWhileItsWriteIsLogged` |
| A commit failed after all replicas had moved | The old replicas were removed with the unprepared segments | A live old replica stays until those transactions are prepared or end | `PreparedTransactionTest.keepsReplacedReplicaUntilTransactionWithItsSegmentsEnds` |

**Rejected.** Rolling back after the prepare if the client has left. It may have seen `PREPARED` in `get_load_state` and
discarded its rows, so that would lose them.

**Cost.** A decommission can wait for the `timeout` of an open transaction.

**Remains.** A client that leaves while the prepare's entry is being logged has a prepared transaction, as if the response had
been lost. Its retry gets that transaction's ID.
