# WRONG-44: a repeated commit succeeded although its table was dropped

- **Found by** an independent test of restores, run by a model.
- **Symptom.** After `DROP TABLE` and a restore, the repeated commit by ID of a transaction from after the backup answered `Success`,
  although its rows were absent. A recreated table gave the same answer.
- **Cause.** The lookup by ID trusted the history, which outlives a table. The lookup by label already ignored dropped tables.
- **Fix.** The commit of a dropped table is found only if a restored table has its label, with the same original ID.
- **Twin.** A transaction reused the label of a dropped table and aborted. After a `RECOVER`, the old commit confirmed its commit by
  label. From feature level 3, the label reports the later abort, for as long as that has its record and its table.
- **Cost.** A sink that resumes from a checkpoint of a dropped table now fails by ID, as it did by label. The status of a committed
  label also reads the history's label index.
- **Test.** `RestoredCommitTest`.
