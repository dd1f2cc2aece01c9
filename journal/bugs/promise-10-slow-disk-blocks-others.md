# PROMISE-10: one slow or hanging disk blocked its node's other pushes and merges

- **Found by** independent tests of storage and of the known issues, run by a model.
- **Symptom.** After four Parquet pushes to a node with a hanging disk, a CSV push got no response. With reads of 1 s on one
  disk, pushes to a table on another failed with "compaction is behind".
- **Cause.** Spool files blocked the threads, workspaces and admission grants of all pushes. So could a peer's fetch of pending
  segments. The merges of one disk could take all slots of the node.
- **Fix.** Load tasks that use a disk have their own threads, half of the workspaces, their own flows and a quarter of the
  grants. A cancelled Parquet load withdraws its waiting tasks. Each disk has its own merge queue and limit, and a node with several
  has two slots more than one disk can take.
- **Rejected.** A full set of merge slots per disk: their memory would grow with the number of disks.
- **Tests.** `LoadPipelineTest.loadsTextWhileSpoolFilesHang`, `SeveralDisksTest.mergesOnOtherDisksWhileMergesOfOneDiskHang`.
- **Cost.** With a small heap, Parquet pushes run half as many tasks at once. Merges are narrower while memory is scarce.
- **Repairs.** Each disk has its own repair queue and may always run one repair, and a free slot goes to the disk with the fewest.
  That costs up to one more background and one more urgent repair per further disk.
  Test: `SeveralDisksTest.repairsOnOtherDisksWhileRepairsOfOneDiskHang`.
- **Unchanged.** Parquet pushes wait for the disk of their spool files. The slots of backups are shared by all
  disks, and two slow disks can still take all merge slots.
  Expected failure: `SeveralDisksTest.knownBugStopsMergesOfThirdDiskWhileMergesOfTwoDisksHang`.
