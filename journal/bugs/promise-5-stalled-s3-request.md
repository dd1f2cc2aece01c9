# PROMISE-5: a stalled S3 request blocked all file loads

Found by independent tests of library assumptions and of the operator's tools, run by models.

**Symptom.** An upload that the store did not read never ended, and kept its node's only task slot, also after `CANCEL BACKUP`.

**Cause.** Sockets have no write timeout, and a cancellation only set a flag that the blocked worker never read.

**Fix.** `CancellableFileSource` makes each call on another thread, and returns when the task is cancelled. An interrupt closes the
socket of an S3 call. A call to a hung mount is abandoned, and at eight of those the node refuses local files. Transferred bytes count
as progress, so the leader [abandons](promise-3-one-node-blocks-file-load.md) a stalled request but not a slow one. Jobs with equally
many running tasks now take turns.

**Rejected.** The SDK's timeout for a whole call, which also ends a large transfer on a slow link.

**Test.** `S3FileSourceTest.endsStalledUploadOfCancelledTask`.

**Cost.** Two thread switches per call. S3 calls no longer run at the low priority of bulk work.
