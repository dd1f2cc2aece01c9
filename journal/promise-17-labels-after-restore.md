# PROMISE-17: after a restore, resent batches conflicted, and a commit was not found by its ID

- **Found by** independent tests of the manual and of operator tools, run by models.
- **Symptom.** After a restored copy was swapped in, batches from after the snapshot got `LABEL_CONFLICT`. A repeated commit by ID
  got `TRANSACTION_NOT_FOUND`.
- **Cause.** A lookup fell back to the replaced table's commit. Restored labels had no index by transaction ID.
- **Fix.** A table that is restored from feature level 3 ignores the labels of tables that formerly had its name, and its labels are
  indexed by their original IDs.
- **Not covered.** Tables restored before level 3. An ID of level 1 is found only in its negative form, because such IDs repeat
  between clusters.
- **Test.** `BackupTest.acceptsResentBatchesInRestoredTableThatReplacedAnother` and `repeatsCommitByIdAfterRestore`.
- **Cost.** One more stored record for each restored label.
