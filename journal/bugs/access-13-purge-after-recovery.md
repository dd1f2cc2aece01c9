# ACCESS-13: a purge left the rows that a recovery had discarded

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `recover --accept-data-loss` lost loads that compaction had merged with surviving ones. They were sent again, reverted
and purged. The purge succeeded, but the data files still had their values. No query returned them.

**Cause.** A new epoch only hides versions of a merged rowset. Those rows keep their earlier transaction IDs, which no removal names.

**Fix.** After a recovery, a purge also erases the rows of each earlier version that its rowset does not hold.

**First attempt.** It erased all hidden rows. An independent test, run by a model, read that exchanged merges hide rows in plain use too,
so new loads could have made the purge repeat its passes.

**Test.** `PurgeInTransitTest.erasesMergedRowsOfVersionsThatNewEpochDiscarded`.

**Cost.** A purge rewrites such a segment once, even if it has no removed row.
