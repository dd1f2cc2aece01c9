# LOSS-27: a restart kept the replica on the disk that had failed

**Found by** an independent test of storage, run by a model.

**Symptom.** A failed disk responded again at the next start, with damaged files. The node deleted the replicas that it
had rebuilt on its healthy disk.

**Cause.** Recovery kept the first copy of each version, in the order of `storage-directories`. A commit chose between two
copies of a prepared part in the same order.

**Fix.** `StorageRecovery` restores the newest checkpoint first, and `DiskRecovery` drops a pending part that a newer disk
has. The applied index alone does not order the checkpoints of an idle cluster, so they also record their round.

**Test.** `SeveralDisksTest.keepsRebuiltCopiesWhenFailedDiskReturnsWithDamagedFiles`.

**Cost.** One appended component of the checkpoint.
