# LOSS-12: empty or expired partitions evicted rows from the recycle bin

**Found by** independent tests of corrections and of the manual, run by a model.

**Symptom.** 15 s after a `TRUNCATE` of 2,160 partitions on three nodes, the bin had 965 of them. Four small pushes of rows
older than one table's `partition_ttl` evicted another, dropped table.

**Cause.** The limit of 50,000 replicas per node counted those of current tables, including the empty partitions that `TRUNCATE`
creates. The oldest entry always went first.

**Fix.** `RecycleBinLimits` counts only the bin's replicas, without its largest drop. It evicts empty tables and expired
partitions first, and then from the table that has most replicas in the bin. The limit for the whole cluster is nearer to the
count at which loads fail: 1.8 instead of 1.5 of 2 million replicas. From feature level 3, a `TRUNCATE` creates no empty
partitions beyond it.

**Tests.** `RecycleBinTest.keepsTruncatedTableWithMoreReplicasThanTheLimit` and `expiresExcessReplicasOfTheTableThatHasMost`.
No test reaches the limit for the whole cluster.

**Cost.** Heaps hold the bin's replicas in addition to those of the tables.
