# LOSS-1: nodes skipped a commit whose entry failed on one coordinator

- **Found by** an independent test of the coordinators, run by a model.
- **Symptom:** after a corrupt RocksDB block on one coordinator of three, an acknowledged load was on no replica, and every
  query of its table failed with `VERSION_NOT_AVAILABLE`.
- **Cause:** the log index advances before an entry's commands run. After a store failure, `PollService` kept answering from
  that state, so nodes moved their cursors past events that it never produced. The binding record was then released.
- **Fix:** `Coordinator` discards its state, and ends its term as leader, in the call that fails. Waiting and new polls get
  `NOT_LEADER` until the reload. No handler catches a store failure inside an entry.
- **Tests:** `FailedEntryPollTest`, and `FailedEntryTest` in the simulation.
- **Cost:** none. A table that was already damaged needs a restore.
