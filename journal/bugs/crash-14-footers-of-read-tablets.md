# CRASH-14: concurrent scans of many wide segments ended every replica

**Found by** an independent stress test, run by a model.

**Symptom.** 24 concurrent `SUM` queries on a table of 600 columns with 87,600 segments per node ended all nodes with
`OutOfMemoryError`.

**Cause.** A scan kept the opened segments of each tablet until it ended. Footers that the cache had evicted stayed reachable, once
for each scan, and no pool was charged for them.

**Fix.** `RowGroupQueue` releases a tablet's segments when its last row group is taken, so a scan holds those of one tablet per task.

**Test.** `ChunkCacheTest.scanReleasesSegmentsOfExhaustedTablet`.

**Second fix.** One large tablet was enough: a footer takes 8 bytes per column and row group. With 1.1 million rows of 991 columns,
48 concurrent queries ended a node of 128 MiB. A scan is now charged for each footer that it reads, until it has finished that
tablet (the test above, and `FooterCacheTest.chargesFooterOnlyToTheSnapshotThatReadsIt`).

**Rejected.** Charging cache hits too. Concurrent scans share those footers, and would be refused for memory that they do not use.
So a footer is not charged while it outlives both its cache entry and the scan that read it.

**Cost.** Concurrent scans of tablets whose footers exceed the cache can get `OVERLOADED`, and a scan whose footers exceed the memory
of a query gets `LIMIT_EXCEEDED`.
