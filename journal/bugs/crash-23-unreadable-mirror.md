# CRASH-23: one unreadable copy of a mirrored file kept a node from starting

**Found by** an independent test of storage, run by a model.

**Symptom.** With a bad sector in `checkpoint.mirror`, the node retried its recovery indefinitely.

**Cause.** `MirroredFile` tolerated wrong bytes in one copy, but not a read error.

**Fix.** The intact copy overwrites the unreadable one. A write completes only after both copies, so the unreadable one has no
newer record on which the node relied. Without an intact copy, a read error is still retried.

**Test.** `RecoveryTest.startsWithOneUnreadableMetadataCopyButNotWithTwo`.

**Cost.** None.
