# SEEN-6: the leads about storage

**Found by** reviews and independent tests of storage and of the operator's tools, run by a model. The bugs below were
reproduced in simulations, except the last.

## Bugs

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| LOSS-45. A file load counted a replica that had lost its merged parts, and so could commit with less than a majority | `MergePhase` trusted a result for the whole incarnation | A change of the node's `pendingLossCount` voids its results | `FileLoadFaultTest.doesNotCountReplicaThatHasLostItsMergedParts` |
| ACCESS-12. A late copy of a pending part reached a disk after a purge had checked it | Only the segments in a prepare for an assigned tablet were checked | Fetches, file loads and unassigned tablets use the same check | `PurgeInTransitTest.discardsLateCopyOfAbortedPart` |
| LOSS-46. A data file that was missing at a start was deleted when it was put back | Recovery forgot its rowsets | They stay masked, as after a deletion under a running node | `DeletedFilesTest.servesLastCopyAgainWhenItsMissingFileIsPutBack` |
| PROMISE-35. A node that restarted within each hour never scrubbed | Each start waited an hour | The file `scrub-due` stores the time of the next pass | `ScrubTest.startsScrubOnNodeThatRestartsWithinEachInterval` |
| PROMISE-36. `SAFE TO STOP` was true although the stop left only one replica with space for loads | The check ignored full nodes | They do not count, unless loads are blocked already | `ClusterStatusTest.stopIsUnsafeIfItLeavesNoMajorityWithSpaceForLoads` |
| PROMISE-37. The tablets on a disk without free inodes refused loads, beside a healthy disk | Probes and checkpoints create no file | After a failed creation, new segments go to other disks until one succeeds | `SeveralDisksTest.avoidsDiskWhileItHasNoFreeInodes` |
| LOSS-11. A filling disk rewrote 32 MB for one unused byte | The second fix of LOSS-11 | It takes a sixteenth, until the disk refuses file loads | `FullDiskTest.rewritesFileForFewUnusedBytesOnlyWhenLoadsNeedThem` |
| PROMISE-25. An exit for `IDENTITY_MISMATCH` did not name that code | Only the message was printed | Failed starts and halts print the code | `CoordinatorGroupTest.nodeExitsWhenCoordinatorRestartsOnOldDisk` |

**Cost.** The other files of a rowset with a missing file stay until repair replaces it or its partition is dropped, and a purge
can wait for them.

**Failed attempt.** Storing the time of the next scrub in `scrub`, by a task of its own, failed two existing tests.

**Later finds** of an independent test, run by a model:

- Below its reserve, a disk reclaims one file at a time. It selected the same one forever if that had only a corrupt rowset, and so
  stayed full. It now skips such a file (`FullDiskTest`).
- LOSS-46 needed a [second fix](loss-46-files-that-are-put-back.md) for rows that no checkpoint lists as a rowset.

## Read, and left unchanged

| Lead | Result |
|---|---|
| `LogFormat` accepts an old segment | Fixed earlier: [seen-6-torn-log-record.md](seen-6-torn-log-record.md). |
| `QuorumCheck` trusts the acknowledgements of pushes | They precede the commit by one request, so a loss in between equals one just after it. Prepared transactions are confirmed again. |
| Binding records stay once every replica lacks a version | They are the only way to bind a disk that returns. They take disk space until the partition is dropped, and lose nothing. |
| `ReplicaEraser` forces its reservation | A node erases one row group at a time. Merges take that much too. |
| `excludedTablets` does not count toward 512 KiB | It adds about 10 bytes per delete and recovered partition. A frame holds 256 deletes with 50,000 such partitions. A limit would refuse `RECOVER`, and its remedy, a purge, empties the bin. |
| The leader counts unused bytes that a nearly full disk cannot copy | The node then refuses loads until 32 MB are freed. Not counting them would expire entries that may free nothing either. |
| `checkEnoughNodesRemain` counts dead nodes | The decommissioning then waits, and no replica is removed before its replacement is complete. |
| A failed disk returns later after each failure | Intended; the manual now says so. |
| `SAFE TO STOP` is never true with one coordinator, or fewer than three replicas | The answer is right: such a stop interrupts loads. |
| All replicas have a corrupt chunk in one rowset | The last copies are served again (`CorruptLastCopyTest`), but repair does not combine intact chunks. It takes three faults within one scrub. |
