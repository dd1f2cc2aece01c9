# PROMISE-44: a push that fits got `LIMIT_EXCEEDED`

**Found by** an independent test of clients, run by a model.

**Symptom.** A node with a heap of 128 MiB permanently refused a record of 8 MB that 19 MB of short records followed, and then loaded
the same body from a slower client.

**Cause.** A regression of [an earlier fix](promise-34-record-refused-by-its-own-input.md), which compared a task's output with the pool
less all memory of its load. That includes read-ahead, buffered segments and the start of later records, which depend on timing.

**Fix.** `LoadPipeline.computeMaxOutputBytes` subtracts only the workspace, the task's own input, and the stream state while the task
has not released the reader.

**Test.** `LoadPipelineTest.refusesPermanentlyOnlyWhatFailsWithoutReadAhead`.

**Cost.** As in 0.2.0, such a push gets `OVERLOADED`, and may get it on each retry at the same speed.
