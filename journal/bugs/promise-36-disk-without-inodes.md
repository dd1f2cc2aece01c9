# PROMISE-36: `SAFE TO STOP` counted a node without free inodes

**Found by** an independent test, run by a model, after the [fix for full disks](seen-6-storage.md).

**Symptom.** The check allowed a stop that left such a node in the majority. Loads failed once its log needed a new file.

**Cause.** A node reported that it refuses loads only for lack of bytes. An idle one creates no files, and so noticed nothing.

**Fix.** The probe of each disk, also a node's only one, creates and deletes an empty file. A node none of whose disks can create a
file reports that it refuses loads, like a full one. It still accepts what fits its existing log files.

**Test.** `FullDiskTest.reportsThatIdleNodeRefusesLoadsWhileItHasNoFreeInodes`.

**Cost.** One creation and deletion per disk every 3 s, without an fsync. The report can be that much late.
