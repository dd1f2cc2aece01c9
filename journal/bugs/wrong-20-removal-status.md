# WRONG-20: an intact load was reported as removed

**Found by** independent tests of the console and of clients, run by a model.

**Symptom.** Once any partition had expired, every earlier label reported `DataRemoved`. The console and `cinder load` advised
a new label, which doubled the rows, and `BatchingWriter` could not resume.

**Cause.** A label stored only its table's count of removals.

**Fix.** From feature level 3, a label stores one tablet of each partition that it wrote, and a lookup checks that these are
in the table. A `DELETE` counts its rows by `_txn_id`, and `DeletedLoads` keeps the matched IDs. Backups carry both.
`RemovalConfirmed` separates a known removal from a possible one. No message advises a new label, since other rows of the load
may remain. `BatchingWriter` reports a removal from `close`, after the remaining batches.

**Failed attempt.** Raising the table's count at each `DELETE` made a rerun of every earlier file fail.

**Rejected.** Counting the load's rows at each duplicate is exact, but makes a retry scan the table.

**Tests.** `RemovalStatusTest`, `CorrectionTest.reportsUnconfirmedRemoval...`, and
`CinderClientTest.loadsRemainingBatchesBeforeItReportsRemovedRows`.

**Cost.** About 3 bytes per partition in each label, and up to 100 KB per table with deletes. A `DELETE` groups its count.

**Remains.** The cases without a record, which docs/loading.md lists. They are reported as unconfirmed.

**Later find.** An independent test of clients' histories, run by a model, started a purge while a `DELETE` counted, and every
earlier load then reported `DataRemoved`. `DeletedLoads` took each end of the table's history, also a `FORCE` drop or an expiry in
the recycle bin, for a `RECOVER`. It now stores the index of the last `RECOVER`
(`CorrectionTest.reportsIntactLoadIfHistoryEndsDuringCountOfDelete`).
