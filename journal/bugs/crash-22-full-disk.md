# CRASH-22: a disk that an aborted load or a repair had filled was never freed

**Found by** an independent test of storage, run by a model.

**Symptom.** The disk stayed full, and its replicas kept their gaps, also after restarts and after the table was dropped.

**Cause.** Two circular waits. An aborted part stayed until its replica was complete, which needed its space. A failed copy was
deleted only after a checkpoint, which needed its space too.

**Fix.** The coordinators answer `ResolvePendingParts` with version 0 for a transaction that is recorded as aborted, so nodes of
any release delete its parts at once. A failed checkpoint still deletes the files that never had a live segment, and a repair
starts no copy that does not fit.

**Test.** `FullDiskTest`.

**Cost.** One lookup in the transaction history per old pending part.
