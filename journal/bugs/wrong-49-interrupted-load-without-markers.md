# WRONG-49: an edit after an interrupted `cinder load` doubled all rows

**Found by** an independent test of clients, run by a model.

**Symptom.** The command was terminated between the commit of a file's rows and the response. After a correction of its first row,
the file loaded again with exit code 0.

**Cause.** The markers that reveal an edit were separate commits after the rows.

**Rejected.** Markers before the rows outlive a load that fails, and refuse its corrected copy; [WRONG-12](wrong-12-edited-copies.md)
describes that prototype. Either order has an interval in which the markers and the rows disagree.

**Fix.** From feature level 3, the push names its markers in the header `cinder-markers`, and `CommitTransaction.markers` records them
in the log entry of the rows. No label changes. A marker has the fingerprint of an empty push, so the command of 0.2.0 can repeat it.
If the table has committed a marker since the command's lookups, nothing commits, and the command repeats its checks. That also
refuses a concurrent copy from another machine.

**Tests.** In `FilePusherTest`: `refusesEditOfFileWhoseCommandEndedAfterTheCommitOfItsRows`, `loadsEditOfFileWhoseRowsDidNotCommit` and
`refusesFileWhoseCopyCommitsOnAnotherMachineAfterTheLookups`.

**Cost.** A new component of the commit, and one more lookup per file, which replace up to 13 commits. Markers have the transaction ID
of their rows, and no row in the load history.

**Remains.** Before level 3, no log entry can commit two labels (`known_load_command.py interrupted_load`). The marker by which a file
of one row refuses its prepended copy at another path still follows the rows, because it depends on whether that row was filtered.

**Overlapping commands.** An independent test, run by a model, got `LABEL_CONFLICT` for an unchanged file that another machine committed
between the lookups of its rows and of its markers. The command now reads the file's own labels again before it refuses.
