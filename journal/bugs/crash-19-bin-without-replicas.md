# CRASH-19, second cause: a recycle bin without replicas ended the leader

- **Found by** rerunning the case of CRASH-19 after its fix.
- **Symptom.** With over 50,000 replicas per node, `DROP TABLE ... FORCE` ended each leader with `NoSuchElementException`.
- **Cause.** An earlier fix of this round made `RecycleBinLimits` exempt the largest drop, and assumed that some entry has
  replicas. The entry of an erased or empty table has none.
- **Fix.** Without such a drop, none is exempt.
- **Test.** `RecycleBinTest.survivesLargeClusterWhoseEntriesHaveNoReplicas`.
- **Cost.** None.
