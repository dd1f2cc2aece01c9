# PROMISE-3: one full, hanging or failing node blocked a file load

Found by independent tests of sources and of storage, run by models.

**Symptom.** With one full disk of three, a job was cancelled. With one hung disk or import mount, it stayed `LOADING`.

**Cause.** A failure to store the second copy of a split was charged to the node that read it, so the faulty node became the only
"healthy" choice. The leader polled a task for as long as its node answered.

**Fix.** A poll names the failed peer, and counts the task's progress. `TaskDispatcher` charges that peer, prefers nodes without
failures, and no longer forgets a failure when a task is cancelled. A task without progress for 30 s is abandoned, and `TaskRetries`
gives it to another node, with twice the timeout. The first merge of a tablet avoids unhealthy replicas.

**Rejected.** A fixed deadline, or a second attempt at each slow split: one compressed file can take hours.

**Tests.** `FileLoadFaultTest.avoidsNodeWhoseDiskHangs`, `repeatsSplitWhoseReadHangs` and
`finishesSplitWhoseReadExceedsTheStallTimeoutOnAllNodes`.

**Cost.** A single read that takes over 30 s on every node is repeated until the timeout exceeds it. Tasks on nodes of 0.2.0 report
no progress, and are never abandoned.
