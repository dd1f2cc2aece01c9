# CRASH-16: prepared transactions within the limits ended every node

**Found by** an independent test of clients, run by a model.

**Symptom.** A few thousand prepared transactions, each over many tablets, filled the heaps of the nodes.

**Cause.** Open transactions were limited by their number, but their memory grows with their segments.

**Fix.** The coordinators count the segments of open two-phase transactions, per user and in all. At the limit they refuse a
begin or a load with `OVERLOADED`, which passes once transactions end.

**Failed attempt.** Checking only at the end of a load: the refused load had written its segments, which took memory until their
removal.

**Test.** `PreparedTransactionTest.limitsUncommittedSegmentsOfEachUserAndOfTheCluster`.

**Cost.** The limits in docs/two-phase-commit.md.
