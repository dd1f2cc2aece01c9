# LOSS-48: an abort destroyed another prepared transaction

**Found by** an independent test of the core, run by a model. The fix of PROMISE-25 had introduced it, so no release has it.

**Symptom.** After an `INSERT OVERWRITE` without rows on an unpartitioned table, two two-phase pushes were prepared. The abort of
the first also aborted the second.

**Cause.** The overwrite leaves no partition. The first push created it as one to drop if unused, and the second made no claim,
because loaders claim only in partitioned tables.

**Fix.** The partition of an unpartitioned table is never dropped as unused.

**Rejected.** Claims in unpartitioned tables would add two log entries to the first loads of each table, to save one empty partition.

**Test.** `UnusedPartitionTest.keepsPartitionOfUnpartitionedTable`.

**Cost.** None.
