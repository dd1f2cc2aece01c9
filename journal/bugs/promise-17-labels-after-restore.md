# PROMISE-17: after a restore, resent batches conflicted, and a commit was not found by its ID

- **Found by** independent tests of the manual and of operator tools, run by models.
- **Symptom.** After a restored copy was swapped in, batches from after the snapshot got `LABEL_CONFLICT`. A repeated commit by ID
  got `TRANSACTION_NOT_FOUND`.
- **Cause.** A lookup fell back to the replaced table's commit. Restored labels had no index by transaction ID.
- **Failed attempt.** A restored table ignored the labels of tables that formerly had its name, and its labels were indexed by their
  original IDs. Both scripts passed, but an independent test, run by a model, found worse faults, so it was undone:
  - A resent two-phase transaction aborted, and its commit by label was then confirmed from the replaced table.
  - A rename from before the backup counted as a replacement, so the retry of an archived table's batch loaded again.
  - A restored ID was confirmed with any label, and for a load of one phase.
- **Fix,** from feature level 3.
  - `TableReplacements` records each copy's original table, and the first time that the copy takes its name. Only the commits
    from before that table lost the name become absent, for loads and for the status by label and by ID alike.
  - A backup has each commit's kind, and the label of a two-phase one. A lookup by ID finds that label, and then requires its
    commit with the same original ID. A two-phase commit no longer accepts the label of a restored one-phase load either.
- **Still refused.** The resend of a load that committed into the replaced table after the swap, or between later swaps of the same two
  tables: these are retries across an ordinary swap. In another database, the IDs of a backup from before level 3, which lacks their labels.
- **Cost.** A record for each restored table, and for each restored commit that is not known to have had one phase. A backup looks each
  label up in the history. A lookup of a committed label visits each restored table's record in memory.
- **Test.** `RestoredCommitTest`.

**Remains.** An independent test, run by a model, restored a table together with a copy that had one of its former names. The backup
records that copy as the successor of the table's commits, so a commit that names the table is refused
(`restored_copy_swaps.py check_copy_under_former_name`). Feature level 4 fixes it with [an explicit clause](../explicit-table-replacement.md).
