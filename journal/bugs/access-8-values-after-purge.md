# ACCESS-8: a purge left values in errors, dropped columns and a checkpoint

**Found by** independent tests of the known issues and of the manual, run by a model.

**Symptom.** After `ADMIN PURGE TABLE`, a rejected value was still in the load history, a dropped column on all replicas, and a
`DELETE` condition in `checkpoints/29.tmp` of a coordinator that had been killed.

**Cause.** The purge covered only rows and removals. RocksDB clears an incomplete checkpoint only for the same name.

**Fix.** `EraseLoadErrors` replaces the table's abort reasons, the errors of its file loads, and the values in the reasons and
skipped records of its routine loads. Coordinators then compact the history too. A pass rewrites segments with a dropped column.
An incomplete checkpoint is deleted like a complete one.

**Rejected.** An index of aborts by table: the records of earlier releases would still need the scan.

**Test.** `CorrectionStatementsTest.erasesDroppedColumnsAndErrorsOfLoadsFromAllFiles`, `LoadErrorErasureTest` and
`CheckpointDirectoriesTest`.

**Cost.** A table's first purge scans the load history, at 4,000 records per log entry. Each purge rewrites the files of the
history on every coordinator, and after a `DROP COLUMN` the table's earlier segments.

**Remains.** Errors are erased only from feature level 3.
