# PROMISE-33: an idle node refused a Parquet push

**Found by** an independent test of inputs, run by a model.

**Symptom.** With a 256 MiB heap, two pushes of 61 columns with large pages got `OVERLOADED` with `availableBytes=0`. It depended on
timing: the same file loaded in other runs.

**Cause.** A reader keeps pages until only the guarantee of loads is free, and the push's own input and segments may take all of
that. The next page was then refused, although the reader needed it only to spill its column.

**Fix.** One push at a time may overdraw the pool for pages, by a tenth of the heap, as one task may for segments.

**Test.** `ParquetScratchTest`.

**Cost.** The budget can be exceeded by that tenth, during which other shares get only their guarantees.

**Rerun.** Of four pushes of the original files, two were refused before the fix, and none after it.
