# CRASH-2: compaction of repeated long strings ended every replica

**Found by** an independent test of input formats, run by a model.

**Symptom.** After 22 Parquet pushes of 1 MB, all nodes exited with `OutOfMemoryError`, and again at each start.

**Cause.** Each row group stores its own strings. Interleaving inputs with different long strings gave row groups of 200 rows
with one copy per row, and `SegmentMerger` encoded all row groups of a round at once.

**Fix.** The merger encodes a bounded batch of row groups at a time, with unchanged output. That alone would move the growth to
the disk. So a compaction or in-memory merge whose strings exceed four times its inputs is divided in halves, and compaction
marks the result as unmergeable, so that it neither repeats the attempt nor delays loads.

**Test.** `MergeMemoryTest`.

**Cost.** Such tablets keep more segments, and the checkpoint has one appended component. The replicas of a file load must
agree on its segments, so its final merge is not divided, and can still store one copy of a string per row.
