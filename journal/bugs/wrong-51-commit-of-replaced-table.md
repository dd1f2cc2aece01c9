# WRONG-51: a repeated commit was confirmed from a table that a restored copy had replaced

- **Found by** an independent test of the fixes of PROMISE-17 and WRONG-44, run by a model.
- **Symptom.** A commit by ID or label answered `Success`, although the copy lacked its rows. Its resend got `LABEL_CONFLICT`.
  In the first case below, the answer by ID was a regression from the fix of PROMISE-17.

| Case | Cause | Fix, from feature level 3 |
|---|---|---|
| Both tables were backed up and restored | A backup did not record the replacement | Each commit in a backup has the name of its successor |
| The copy was deleted, and its backup restored | Any restore deleted the record that linked it to the original | The record stays while a table that it replaced does |
| The copy replaced a recreated table | Only the original and its copies counted | So do the tables that lost the name between the snapshot and the copy's first use of it |
| The original was renamed after the backup | Only the name in the backup counted | A swap with the original counts under either name |

- **Failed attempt,** found by an independent test of this fix, run by a model. A swap under another name overwrote the copy's
  origin, so the copy replaced nothing when it later took the name in the backup. A swap of two side copies did so too. Now the
  origin never changes, the swap is recorded beside it, and a swap of two side copies is an ordinary one.
- **Rejected,** by reasoning alone: to refuse every commit whose table lost its name to a restored one. After the restore of a
  database, all tables are restored ones, so each retry across a plain swap would fail.
- **Open.** In each case, two runs send the same statements and need opposite answers. The commit is confirmed, and its rows are in
  the table that received them. `restored_copy_swaps.py` has both as expected failures.
  - Swap the copy in, swap back, commit, swap again, repeat the commit. One operator rolls back a second time. Another alternates
    two tables, of which one began as a copy, and a refusal would make the sink fail or load its batch twice.
  - Back up `draft`, rename it to `orders`, commit, rename it to `archived`, rename a copy of `draft` to `orders`, repeat the commit.
    One operator rolls back. Another rotates tables, and starts each from a template's backup.
- **Open, and not attempted,** with the same symptom. The script has the first as an expected failure. In the first three, `draft`
  was backed up and then renamed to `sales`.
  - A copy is swapped with `sales`, and then a second copy. The first never had the name `draft`, so it counts as a side copy.
  - A copy is swapped with `sales` and backed up, and a copy of that backup is swapped in. It does not inherit the replacement.
  - `draft` is restored without an alias, and swapped with `sales`. Only a swap before a copy first has the name in the backup counts.
  - A copy replaces a recreated table and is backed up, and a copy of that backup is swapped in. It does not inherit the replacement.
  - A recreated table is in the recycle bin when the copy takes its name, and is then recovered under another name.
- **Also fixed.** A backup included the empty partitions of uncommitted loads, which the copy then kept (PROMISE-25). It omits them.
- **Cost.** A lookup of a restored commit reads one more record, which a one-phase commit with a successor now has too. While a copy
  has not taken its original's name, each rename visits all tables.
- **Test.** `RestoredCommitTest`.

Feature level 4 closes the open cases with [an explicit clause](../explicit-table-replacement.md).
