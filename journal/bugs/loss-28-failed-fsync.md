# LOSS-28: after a failed fsync, unverified bytes replaced the durable copy

**Found by** an independent test of storage, run by a model.

**Symptom.** One fsync of a `.segments` file failed and lost its pages. A table with one replica then failed permanently
with `CORRUPT_DATA`.

**Cause.** A copy or merge replaced its inputs in memory before any fsync. After the failure, the reclaimer copied the lost
bytes to another file without checking them, and the next checkpoint released the inputs.

**Fix.** Reclamation, compaction, purges and fetched merges call `SegmentFileWriter.syncSegments` before they install their
output. A copy out of a file whose fsync has failed is verified. Verification alone would detect the loss, but the inputs
would already be unreferenced.

**Test.** `FailedSyncTest`.

**Cost.** One fsync per merge, fetched merge and pass of the reclaimer, in a background worker. They used to share the
checkpoint's.
