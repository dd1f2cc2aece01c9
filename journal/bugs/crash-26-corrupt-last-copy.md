# CRASH-26: with one replica, one corrupt byte blocked the tablet's loads

**Found by** an independent test of storage, run by a model.

**Symptom.** Pushes failed with "compaction is behind". After a decommission, all reads of the tablet failed.

**Cause.** Every merge selected the corrupt rowset and failed. An empty incoming replica counted as a peer that could replace it,
so the only copy was masked.

**Fix.** A corrupt rowset is marked as unmergeable. It is served again once all peers have answered that they lack its versions,
or no peer remains. Such a replica still cannot move, because no node accepts a corrupt copy.

**Test.** `CorruptLastCopyTest`.

**Cost.** None.
