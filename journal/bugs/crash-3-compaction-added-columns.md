# CRASH-3: compaction after a wide ADD COLUMN ended every replica

**Found by** an independent test of limits and overload, run by a model.

**Symptom.** After 700 string columns were added to a narrow table, all nodes exited with `OutOfMemoryError` at their next merge,
and again at each start.

**Cause.** A merge was sized by the row groups that its inputs stored, but buffered every column of the current schema.

**Fix.** A merge omits the columns that were added after all of its inputs. `MergePlanner` charges each input for the columns
that only newer inputs have, so a compaction is divided into merges that fit.

**Test.** `SegmentMergerTest.omitsOrBudgetsAddedColumns`.

**Cost.** Segments from before and after a wide change take more merges.
