# PROMISE-4: two errors or a short outage cancelled a file load, backup or restore

Found by independent tests of sources, of the operator's tools and of the known issues, run by models.

**Symptom.** Two connection resets 33 s apart, one node without access, or 50 s of status 503 cancelled a job.

**Cause.** `JobDriver` cancelled at any error 30 s after the first, unless a task had completed between them.

**Fix.** A `SourceOutageException` of an object store is retried until the job's timeout. Other errors cancel the job only after 30 s
and ten failures, when every node that could run the task has failed and no task runs on another node.

A related lead was confirmed: an I/O error on a reused backup file cancelled every later backup. That part is now copied again.

**Tests.** `FileLoadFaultTest.finishesSlowSplitBesideNodeWithoutAccess` and `waitsForOutageOfTheStoreButNotForUnreadableFile`,
`S3FileSourceTest.distinguishesOutageFromRefusal`, and `BackupFaultTest.reusesNoUnreadableFile`.

**Cost.** A job whose store is gone for good runs until its timeout or `CANCEL`. Only the leader's log shows the cause.
