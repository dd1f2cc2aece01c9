# PROMISE-42: Full disks cancelled a restore, and failed the duplicate of a committed push

**Found by** a reading of [the change that introduced it](push-error-for-full-disks.md), by a model. No release has it.

**Symptom.** While full disks prevented a majority, a restore was cancelled after about 30 s, where 0.2.0 waited until its
timeout. A push got `DISK_FULL` although another attempt had committed its label, where 0.2.0 reported the duplicate.

**Cause.** A prepare began to fail with `DISK_FULL` instead of `NO_QUORUM`, and two readers of that code were not adapted:
`CopyDriver` and `OnePhasePush`. No other code reads it.

**Fix.** Both treat the two codes alike. Only a prepare gives a backup or restore task `DISK_FULL`.

**Tests.** `BackupFaultTest.continuesRestoreWhenFullDisksHaveSpaceAgain` and
`PushServiceTest.reportsDuplicateWhenDisksAreFullAndAnotherAttemptHasCommitted`. Both failed before the fix.

**Cost.** One more read of the label when a push fails on full disks.
