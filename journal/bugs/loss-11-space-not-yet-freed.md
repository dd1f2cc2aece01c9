# LOSS-11, second find: a filling disk emptied the recycle bin, and freed nothing

- **Found by** an independent test of the core, run by a model.
- **Symptom.** For a deficit of 4 MB, three entries expired every 30 s until the bin was empty, and the node gained no space.
  An election or a hanging disk after an expiry also expired further entries.
- **Cause.** The leader remembered for 30 s, in memory, what a node had yet to free. Small segments share files, which the node
  rewrote only below two thirds of live bytes.
- **Fix.** A heartbeat reports the unused bytes of the data files. The leader counts as free those, the removals that the
  heartbeat does not reflect yet (`RemovalTracker`), and the dropped partitions. If it does not know their size, as after an
  election, it waits for a later heartbeat. Below its margin, a disk rewrites every file with unused bytes, sparsest first.
- **Rejected.** Ignoring each heartbeat that precedes the last removal: frequent removals would prevent all early expiry.
- **Tests.** `RecycleBinTest.expiresOnlyTheOldestEntriesThatAFillingDiskNeeds`, whose node now also reports its unused bytes, and
  `FullDiskTest.reportsRemovedReplicaInSharedFilesAndFreesItWhenDiskFills`.
- **Cost.** A disk below its margin copies more. Nothing expires early for a node of release 0.2.0. A file system that reports
  a deleted file's space only seconds later can still cause one further expiry per second until then.
