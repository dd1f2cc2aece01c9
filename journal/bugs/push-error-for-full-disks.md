# A push to full disks reported NO_QUORUM

**Found by** an independent test, run by a model.

**Symptom.** With all disks below the reserve, a push failed with `NO_QUORUM`, although the manual says `DISK_FULL`.

**Cause.** `PrepareRound` kept only the text of the replicas' errors.

**Fix.** The code is `DISK_FULL` if the replicas whose last answer was that error leave no majority.

**Rejected.** Failing at once: compaction or the recycle bin may free space within the 15 s in which the push is resent.

**Test.** `PushServiceTest.failsWithDiskFullOnlyWhenFullDisksPreventAMajority`.

**Cost.** The new code caused [PROMISE-42](promise-42-full-disks-end-restore.md).
