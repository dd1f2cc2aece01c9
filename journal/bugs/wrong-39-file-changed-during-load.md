# WRONG-39: `cinder load` doubled a file that changed during its load

**Found by** an independent check of recorded histories, run by a model.

**Symptom.** An exporter filled or replaced a file after the command had started. That run and the next both loaded the new rows.

**Cause.** The command read the file once for its labels and again for each upload, so new rows committed under the old labels.

**Fix.** The first pass records the size and a hash of the raw bytes (`FileContent`). Each upload compares both before it sends its last
bytes, and otherwise fails, so the node discards it. The client does not retry such a failure of a body.

**Rejected.** Comparing modification times misses fast writes. Keeping the file open misses writes in place. Uploading only the hashed
part of a growing file could cut a record.

**Test.** `FilePusherTest.commitsNoRowsOfFileThatChangesAfterItsLabelsAreDerived`.

**Cost.** One more hash in each pass.
