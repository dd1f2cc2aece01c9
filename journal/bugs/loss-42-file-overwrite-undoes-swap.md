# LOSS-42: a file overwrite undid a SWAP

Found by an independent test of connectors, run by a model.

**Symptom.** Files were exported at a snapshot, and the table was then swapped with a corrected copy. An overwrite with that
`overwrite_snapshot` replaced the corrected rows.

**Cause.** The job compared the snapshot with the commits of the table that has the name now, which all preceded it.
`INSERT OVERWRITE` also checks the last rename, and the fix of [LOSS-22](loss-22-file-overwrite-undoes-removals.md) did not share that.

**Fix.** The leader cancels a job whose table was renamed, swapped or recovered after its `overwrite_snapshot`. The commit needs no
check, and so no feature level: a rename that the leader has not seen follows the submission, and a job follows its table.

**Test.** `FileLoadTest.cancelsOverwriteThatWouldUndoASwap`.

**Cost.** A plain `RENAME` after the snapshot cancels the job too.
