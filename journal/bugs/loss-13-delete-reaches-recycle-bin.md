# LOSS-13: a DELETE destroyed rows in the recycle bin

**Found by** an independent test of corrections, run by a model.

**Symptom.** After a wrong overwrite, a `DELETE` reported 2 rows. The recovered partition then had none of its 1,000 rows,
and `RECOVER` had ended the history that still had them.

**Cause.** A delete was scoped only by transaction IDs, so it also covered partitions that its count had not seen.

**Fix.** From feature level 3, `RECOVER PARTITION` excludes the partition's tablets from each delete since its drop
(`RowRemoval.excludedTablets`). Scans, purges and backups apply `RowRemoval.selectForTablet`. That also covers deletes from
before the upgrade. Before level 3, a node refuses such a `RECOVER`. Reverts and purges still reach the bin.

**Rejected.** Listing the recycled tablets in each delete: every scan request would carry them, although few are ever recovered.

**Test.** `CorrectionStatementsTest.recoversRowsThatWereInRecycleBinDuringDelete`.

**Cost.** About 10 bytes per recovered partition in each such delete, until a purge. An erasure needs its purge to cover the bin.

**Later find.** An independent test of upgrades, run by a model, lost a partition's 100 rows on an upgraded node whose leader ran
0.2.0. That leader omits `isSubjectToLaterDelete`, which the node read as false. The component is now nullable. Without it, the
node refuses the recovery if the table has any unpurged `DELETE`, also one from before the drop
(`CorrectionTest.treatsEachDeleteAsLaterThanTheDropIfTheLeaderDoesNotStateTheOrder`).
