# WRONG-45: a revert by pattern skipped the tables in the recycle bin

- **Found by** a review of the code, run by a model.
- **Symptom.** `REVERT LOAD ... LIKE` succeeded without the matching loads of a dropped table, so `RECOVER TABLE` brought their rows back.
- **Cause.** `LoadReverter` omitted each load whose table was not in the catalog. The check for expired and restored label texts
  ignored such tables too.
- **Fix.** The statement is refused if a recoverable table has a match, unless `TABLE_NAME` names another table. A revert of a single
  label of such a table already failed. The check for missing label texts covers recoverable tables.
- **Cost.** While a table is in the bin, a pattern may need `TABLE_NAME` or a start time. A match in a dropped table lists the bin.
- **Tests.** `CorrectionStatementsTest.refusesPatternThatMatchesLoadOfRecycledTable` and
  `BackupTest.refusesPatternThatCouldMissRestoredLoadOfRecycledTable`.
