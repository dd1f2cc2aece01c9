# PROMISE-32: a query that could never fit got a retryable error

**Found by** `DataShapeStressTest`.

**Symptom.** `SELECT DISTINCT *` of 70,000 rows and 150 columns got `OVERLOADED` at every retry for two minutes, on 512 MiB heaps.
The message blamed other queries.

**Cause.** The query and each of its scans stayed within their limit of a quarter of the heap, but together they filled the
share of the node that had received it.

**Fix.** `QueryMemoryPool` sums the accounts of each query ID. If that sum alone exceeds the share, and no other replica can run
the scan, the client gets `LIMIT_EXCEEDED`.

**Rejected.** A permanent error from the scan itself: it would fail queries that succeed on another replica.

**Tests.** `QueryMemoryPoolTest` and `DataShapeStressTest`.

**Cost.** A query near the limit, which fits in only some runs, gets the permanent error in the others. A node of an earlier
release still answers `OVERLOADED`.
