# LOSS-22: a file overwrite undid later removals, and `dataRemoved` was wrong

Found by independent tests of sources and of corrections, run by a model.

**Symptom.** Rows that were deleted, reverted or truncated after the job's snapshot returned, and a recovered partition
was discarded. A repeated overwrite reported its own rows as removed, and a rerun after a `DELETE` reported none.

**Cause.** File loads had their own conflict check, which read only the partitions' last commits. They replace partitions
after their label is recorded.

**Fix.** File loads share `Overwrites.findRemovalConflict` with `INSERT OVERWRITE`. The leader checks it before proposing
the commit, and from level 3 the commit checks it too. From level 3 the label takes the removal count after its own commit.
[WRONG-20](wrong-20-removal-status.md) describes how a `DELETE` is reported.

**Tests.** `FileLoadTest.cancelsOverwriteThatWouldUndoARemoval` and `reportsOnlyLaterRemovalsToARepeatedOverwrite`.

**Cost.** A `DELETE`, revert or purge cancels the table's overwrites even if it concerns other partitions.
