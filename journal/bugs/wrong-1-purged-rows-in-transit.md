# WRONG-1: deleted and reverted rows returned after a purge

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** A segment with removed rows was in transit to a slow replica during `ADMIN PURGE TABLE`. The purge succeeded, and
that replica then returned the rows. Compaction could spread them.

**Cause.** A pass checked only installed rowsets, and the purge then released the removals. A late prepare, repair response
or merge of a peer was installed afterwards.

**Fix.** A pass waits for the gaps that exist at its start, so a late prepare has no version to fill. It then advances the
table's generation in `PurgeFence`, which voids the responses to earlier requests and refuses prepares of closed
transactions. Merges of a purged table are always fetched, because the age of an announcement is unknown.

**Test.** `PurgeInTransitTest`.

**Cost.** A purge waits for the table's repairs, and restarts those of newer gaps. Small merges of a table that has ever been
purged take one more round trip. The fix protects only upgraded nodes.
