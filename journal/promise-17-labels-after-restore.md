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
- **Open.** A fix must record a replacement when it happens, and keep each restored commit's label and kind.
- **Tests.** `manual_resend_after_restore.py` and `operator_restored_commit_by_id.py`, as expected failures.
