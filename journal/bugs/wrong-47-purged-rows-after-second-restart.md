# WRONG-47: purged rows returned after a kill during their repair

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A node with several disks started on disks from before a purge, and was killed during the repair. It then served the
purged rows for good.

**Cause.** A rowset whose replacement is on another disk is retained until that is durable. The checkpoint looked for marks of a
purge only among masked rowsets, and so recorded a replaced one as ordinary.

**Fix.** It looks among both.

**Test.** `DiskBeforePurgeTest.servesNoOldRowsetAfterKillDuringRepairOntoAnotherDisk`.

**Cost.** None.
