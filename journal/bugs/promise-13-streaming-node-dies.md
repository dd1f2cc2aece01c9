# PROMISE-13: a query with a large result failed with the node that streamed it

**Found by** an independent test of the known issues, run by a model.

**Symptom.** `SELECT *` of a 60 MB tablet ended with an error when its replica was killed, although two others were healthy.

**Cause.** A tablet's result above 1/32 of the heap was passed on before it was complete. Replicas order their rows
differently, so no other could continue it.

**Fix.** Such a result goes to a `ResultSpool`, a deleted temporary file with checksums, and is passed on only when complete.
Retries and hedges then work as for a small one, with replicas of any release. Each page postpones the hedge. A `LIMIT`
without an order now always reaches the replicas, so that they send no more than it needs.

**Rejected.** Resuming at a row position: merges and parallel tasks change the order. Skipping the rows already returned, by
their hashes: partial aggregates differ between two runs. Requesting slices that fit in memory: each would scan the whole tablet.

**Test.** `ScanFaultTest.replacesNodeThatStopsWithinResultThatExceedsBuffer`. The three tests of streaming now fill the disk.

**Cost.** The first row of such a tablet waits for its last, also below a local join with a `LIMIT`. A scan has up to four files.

**Full or failing disks.** The rows were then streamed as before, and an unreadable file failed the query. `DistributedScan` now
requests such a tablet again, and `ReturnedRows` skips the rows that were used, by their hashes. That needs a fragment whose rows
are the same in each run. For any other, `RunningQuery` starts again if it has returned no row. It costs one hash for each row of a
large tablet, and up to the memory of that tablet's buffer. Tests: `ScanFaultTest.replacesNodesThatDieWhileResultIsStreamed` and
`continuesResultWhoseTemporaryFileBecomesUnreadable`.

**Remains.** With such a disk, a query that has returned rows still fails if the interrupted fragment has a limit or an aggregate, or
if its hashes did not fit: beyond 4 million rows of one tablet with a heap of 2 GiB. `known_streaming.py` shows the first case.

**Regressions**, found by an independent test of the query fixes, run by a model:

- `ADMIN PURGE TABLE` succeeded while the file of an unread result held deleted rows, because the replica had released its
  snapshot. The pass that releases files now also waits for its node's earlier scans of the table (`ResultFileTracker`), and such a
  file is closed at the query's timeout. A first attempt kept the replica's snapshot open, which a restart of that replica would
  end. Tests: `PurgeInTransitTest.waitsForTemporaryFilesOfQueries` and two in `ScanFaultTest`.
- `UNION ALL ... LIMIT 1` wrote 489 MB. `LimitPushdown` copies a limit below unions, projections and the preserved input of a left
  or right join. Below an inner or full join or a filter on the query's node, the cost above remains. Test:
  `ScanFaultTest.appliesLimitOnReplicas`.
