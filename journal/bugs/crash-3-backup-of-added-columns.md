# CRASH-3: a backup or purge after a wide ADD COLUMN ended every replica

- **Found by** an independent test of the operator's tools, run by a model.
- **Symptom.** `OutOfMemoryError` on each replica in turn, after 500 `DECIMAL` columns were added to a table of one column.
- **Cause.** `SegmentEraser` decoded all columns of the current schema for a row group that was sized for the old one.
- **Fix.** It writes only the stored columns, and keeps the segment's `nextColumnId`.
- **Test.** `SegmentEraserTest.storesNoAddedColumn`.
- **Cost.** None.
