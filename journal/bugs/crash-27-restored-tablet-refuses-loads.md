# CRASH-27: a restored tablet refused loads until it was merged, which could be never

- **Found by** independent tests of the operator's tools and of the manual, run by a model.
- **Symptom.** After a restore, pushes failed with "compaction is behind". With less free space than the tablet's size, they
  failed indefinitely.
- **Cause.** A restored tablet is one rowset of many segments, which compaction rewrites only whole. All of them counted as
  backlog, and the rowset was part of each selected merge. A large load had the same effect on a nearly full disk.
- **Fix.** The backlog excludes a restored rowset, and rowsets above the free space. Selection ignores the rowsets whose merge
  cannot start now, so the others are merged without them.
- **Rejected.** Restoring one rowset per segment: the segments of one version must stay together.
- **Tests.** `CompactionTest.acceptsLoadsBeforeRestoredRowsetIsMerged` and `acceptsAndMergesLoadsBesideRowsetThatExceedsFreeSpace`.
- **Cost.** Until such a rowset is merged, queries read more segments than the limit for loads.

## Second cause: half-empty log files

- **Symptom.** In one of three later runs, a restore of 76 MB onto a disk of 130 MiB left 2 MB free for good. In another, the
  restore did not finish.
- **Cause.** Each segment had 4 to 6 MB, and so took a zero-filled log file of 8 MiB. Only copying a segment out freed the rest,
  and no copy fitted. The rewriting of partly unused files (LOSS-11) and merges were not involved.
- **Fix.** `LogTruncator` cuts sealed log files to their records once the tails exceed half the reserve, or the disk is filling.
  A filling disk recycles no log file. `FileReclaimer` uses the reserve for only one file at a time.
- **Rejected.** Truncating every sealed file: large pushes would never get a recycled one.
- **Test.** `FullDiskTest.acceptsLoadsWhileSegmentsLeaveLogFilesHalfEmpty`.
- **Cost.** Small and filling disks zero-fill more log files. Files from before a restart are still freed only by copying.
