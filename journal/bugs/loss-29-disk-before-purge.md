# LOSS-29: a disk from before a purge discarded the table's last copy

**Found by** the developers, as a known issue; reproduced by an independent test, run by a model.

**Symptom.** All replicas of a table started on snapshots from before `ADMIN PURGE TABLE`. Each deleted all of the table's
rows, also those that had never been removed.

**Cause.** `ReplicaStore` discarded such rowsets at the start, whether or not a peer had them.

**Fix.** They are masked, recorded separately in the checkpoint, and deleted only after repair has replaced them. They cannot
be served automatically, because the purge has erased the conditions that hid their removed rows. The error of a read names
`serve-purged-rows`, with which an operator accepts them.

**Rejected.** Refusing to start would stop the node's other tables, and a node cannot know what its absent peers hold.

**Test.** `DiskBeforePurgeTest`.

**Cost.** One appended component of the checkpoint, and one setting. Another purge waits while such rowsets exist.

**Later find.** An independent test, run by a model, read that the fix skipped rowsets that were already masked. If such a disk
failed while its starting node waited for the coordinators, its purged rows were served once it returned. Masked rowsets are now
marked too (`SeveralDisksTest.keepsPurgedRowsUnservedIfTheirDiskHasFailedBeforeTheAssignmentsArrive`).

**Replaced check.** The original script expected the rows without the removed one, which no node can know after a purge. Its replacement
requires the refusal, and then every row with `serve-purged-rows`. An independent reading, by a model, found it as strict.
