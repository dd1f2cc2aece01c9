# WRONG-25: DELETE kept, or did not count, rows that committed during its count

**Found by** an independent test of the documented limits, run by a model.

**Symptom.** A `DELETE` removed 3,000,004 rows and reported 3,000,000. Another succeeded, but kept rows on which its condition
overflowed.

**Cause.** The count, which also proves that the condition can be evaluated, precedes the commit. The commit covers every load
before it.

**Fix.** From feature level 3, a `DELETE` is the first command of its log entry, so the preceding snapshot is exactly its input.
The coordinators record whether the table changed since the count. If so, the node counts again in that snapshot, and reports
that count, or the condition's failure.

**Rejected.** Limiting the `DELETE` to the counted loads: a query could see a load, then the `DELETE`, and still that load's
rows. Refusing it if the table has changed: a busy table always has. Holding back commits during the count stalls loads.

**Remains.** A row on which the condition fails has no truth value, so it stays, and the statement fails after its commit.

**Test.** `CorrectionStatementsTest.countsEachDeletedRowOnceDuringPushesAndOtherDeletes`.

**Cost.** A `DELETE` on a table that is being loaded scans it twice, and any `DELETE` needs one more request to the leader.

## Listings counted removed rows

**Symptom.** `SHOW DATA` gave `RowCount=1007` for a table of 100 rows, even after a purge. So did `SHOW PARTITIONS`,
`SHOW TABLE STATUS` and `information_schema.TABLES`.

**Cause.** The coordinators add up the rows of loads. A removal is a condition, whose rows only a scan finds.

**Fix.** The leader tells whether a table has had a removal, and when. `PartitionRowCounter` then scans each partition once per
removal, and keeps the number of removed rows, which later loads do not change. This needs no feature level, and also covers the
removals of 0.2.0. A query of `information_schema` computes only the columns that it reads, so a driver's list of tables scans nothing.

**Rejected.** Subtracting at the commit: a revert knows neither its partitions nor which of its rows are already deleted, and the
second count of a `DELETE` is lost if its node fails.

**Test.** `CorrectionStatementsTest.listingsOmitRemovedRows`.

**Cost.** Each node's first listing after a removal takes as long as `COUNT(*)`. After 10 s, or without a replica, the count is NULL.

**Later finds.** An independent test, run by a model, paused the only replica of one table, and listings failed at their timeout;
hence the 10 s. The recycle bin, whose tables cannot be scanned, now shows NULL instead of a count with removed rows.
