# LOSS-3: lost prepared rows were not rebuilt

- **Found by** independent tests of storage and of the operator's tools, run by models.
- **Symptom.** Three disk losses, each after nothing lagged and `SAFE TO STOP` was true, destroyed a prepared transaction.
- **Cause.** The leader trusted a confirmation for a whole incarnation, although a running node can lose pending segments.
  Lag and stop checks ignored prepared parts, and a new disk got only 64 transactions a second.
- **Fix.** Heartbeats carry `pendingLossCount`, and a change voids the node's confirmations. `ReplicaCompleteness` requires
  confirmed parts. Each response starts the next request.
- **Tests.** `DiskFailureWithoutRestartTest`.
- **Cost.** After an election, replicas with prepared parts lag until they have confirmed them to the new leader. A status
  request visits all prepared parts.
