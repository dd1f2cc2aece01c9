# LOSS-4: a replica with unreported gaps counted as complete

- **Found by** an independent test of storage, run by a model.
- **Symptom.** With a disk that returned EIO, or just after a pause, nothing lagged and `SAFE TO STOP` was true. A move
  deleted the last readable copy. Lowering `replication_num` kept an empty replica.
- **Cause.** Heartbeats carried only the gaps of the last checkpoint, which a failing disk never writes. Five classes each
  had their own test of completeness, or none.
- **Fix.** Heartbeats carry the union of durable and current gaps. `ReplicaCompleteness` decides for lag, availability, stop
  checks, moves and retirement.
- **Rejected.** A maximum age of the durable index: the checkpoint interval grows with the segment count.
- **Tests.** `DiskFailureWithoutRestartTest.reportsGapWithoutCheckpoint`,
  `ClusterStatusTest.stopIsUnsafeWhilePeerHasNotAppliedCommit`, `ReplicaCountTest.retiresIncompleteReplicasFirst`.
  `keepsRetiredReplicasUntilTheRemainingOneHoldsTheirVersions` relied on keeping the incomplete replica, so its gap now
  starts after the retirement.
- **Cost.** Under load, more short gaps show as lag.
