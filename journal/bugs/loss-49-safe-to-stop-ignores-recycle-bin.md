# LOSS-49: `SAFE TO STOP` ignored the recycle bin

**Found by** an independent test of the core, run by a model.

**Symptom.** Each node got an empty disk as soon as it was safe to stop. That destroyed the last copy of a truncated partition,
whose recovery then made its table unreadable.

**Cause.** `StopCheck` skipped all dropped partitions, although repair and the lag count include those of the bin.

**Fix.** A tablet in the bin makes a stop unsafe if no majority would remain and another of its replicas is incomplete.

**Rejected.** With the rule of live tablets, a dropped table with one replica would block restarts until it expires.
`degradedTables` still omits the bin: an entry there would report a readable table, or another table of that name, as unavailable.

**Test.** `ClusterStatusTest.stopIsUnsafeWhilePeerLacksRowsOfRecycleBin`.

**Cost.** A rolling restart also waits for the repair of the bin.
