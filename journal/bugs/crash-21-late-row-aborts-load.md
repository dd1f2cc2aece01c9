# CRASH-21: one row older than partition_ttl aborted its load at every retry

**Found by** independent tests of the clients and of corrections, run by a model.

**Symptom.** Every attempt of a load that had one late row and lasted over 5 s got `TRANSACTION_ABORTED`. A Flink job never
recovered.

**Cause.** The row created its partition, and the next pass of `PartitionExpirer` dropped it. It waited only for file loads and
prepared transactions.

**Fix.** `ExpiryWaits` delays a drop until the loads that were running when it became due have ended, which includes the
partition's creator. For an hour, each commit to the partition renews the wait.

**Rejected.** Waiting until no load runs: a busy table would never expire.

**Remaining.** A load that starts during the wait, and writes to the partition, can be aborted. Its retry creates the partition
again, and is then awaited.

**Test.** `PartitionTtlTest.waitsForOverlappingLoadsWithLateRowsButNotForOthers`.

**Cost.** A partition expires later by the duration of those loads, or by an hour if late rows keep arriving.
