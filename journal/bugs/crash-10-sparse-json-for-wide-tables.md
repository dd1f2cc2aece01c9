# CRASH-10: sparse JSON for a table with many string columns ended nodes

**Found by** an independent test of input formats, run by a model.

**Symptom.** 12 MB of objects with two keys, pushed to a table with 2,000 VARCHAR columns, ended each node with a 1 GiB heap.

**Cause.** Each string column got a hash table for the rows of the whole chunk, up to 128 KiB in every workspace.

**Fix.** `BatchBuilder` divides a fixed number of slots among the columns. That also covers file loads and Kafka batches.

**Test.** `WideTableMemoryTest`.

**Cost.** None: a batch of a push or file load has fewer values than that limit.
