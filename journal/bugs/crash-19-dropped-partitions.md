# CRASH-19: dropping many partitions froze all nodes

- **Found by** an independent stress test, run by a model.
- **Symptom.** When 26,000 dropped partitions were removed, all nodes were marked dead, and a push to another table failed.
- **Cause.** For each partition, `ReplicaStore.removeReplicas` visited all replicas of the node to find unused schemas.
- **Fix.** It counts the replicas of each table. On the coordinators, `RowRemovals` no longer visits all dropped partitions for
  each one.
- **Test.** `ReplicaStoreTest.removesReplicasOneByOneInLinearTime`.
- **Cost.** None.
