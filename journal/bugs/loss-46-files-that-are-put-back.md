# LOSS-46: a node deleted its newest rows when their missing files were put back

**Found by** an independent test of storage, run by a model, after the [first fix](seen-6-storage.md).

**Symptom.** A node started once without its data files. With the files back, prepared rows and those loaded since the last
checkpoint were gone, even with one replica.

| Cause | Fix |
|---|---|
| Pending segments in missing files were forgotten, at a start or under a running node | They are masked like rowsets, and stay in checkpoints until their part is released |
| The log position moved past the missing files | Checkpoints list the ranges of the log in which a start found no file, and each start replays what has appeared there |
| The next process reused the numbers of files that were newer than the checkpoint, so these overwrote its own | Each start skips a million numbers for every start since the checkpoint |

**Failed attempt.** The ranges made the first checkpoint after a start larger, which took a disk without a free byte out of service.
Checkpoint files now have 2 KiB of padding.

**Rejected.** Replaying every log file that a checkpoint does not list. Half a gigabyte of small, long merged loads would become
pending parts, and could exhaust the heap at each start.

**Tests.** `DeletedFilesTest.commitsPreparedPartWhoseMissingFilesAreRestored` and
`replaysLogAfterCheckpointWhenItsMissingFilesAreRestored`.

**Cost.** Up to about 1 KB per checkpoint. Release 0.2.0 ignores the ranges, and drops them after a rollback.

**Limit.** A node that starts without its `checkpoint` too has a new disk. All files must then be put back while it is stopped.
