# SEEN-6: a torn log record could keep an old segment of a recycled file

**Found by** a review of root causes, run by a model. It was reproduced only in a simulation.

**Symptom.** After a power loss, recovery accepted a record with new headers and another load's segment. If the transaction
committed on the other replicas, this one served the wrong rows.

**Cause.** Each section of a segment ends with its CRC32C, so the record's CRC32C depends only on the sections' lengths.

**Fix.** A record without segments precedes each record, and holds a hash of its segments' fingerprints. Earlier releases skip
it, so it needs no feature level. Zeroing recycled files instead would double the writes of the log.

**Test.** `TornLogWriteTest`.

**Cost.** 24 bytes per record.
