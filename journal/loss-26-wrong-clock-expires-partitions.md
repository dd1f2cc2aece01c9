# LOSS-26: one wrong clock, or an aborted load, expired current partitions

**Found by** independent tests of the coordinators, the manual and corrections, run by a model.

**Symptom.** With the leader's clock a year ahead, last month's partition expired early. If a file load filled the partition
column with `CURRENT_TIMESTAMP`, all current partitions did. An aborted load with a row of today expired all rows of an idle
table. By the code, a restored table also lost its oldest partitions at once.

**Cause.** The only bound on the leader's clock was the end of the newest partition. That lies up to a period ahead, can come
from the same clock, and also existed for partitions without a commit.

**Fix.** `ExpiryClock` takes the earliest of the leader's clock, the median of the nodes' clocks, and the oldest stamp of the
history plus the monotonic time since. Only partitions with a commit count as the newest. A restored table keeps the time of its
snapshot until its first load.

**Rejected.** Counting from the start of the newest partition: a monthly table with `7 DAY` would keep rows for a month.

**Remaining.** A clock that the leader and most nodes share, and that stays ahead for longer than the history, cannot be told
from a downtime. A file load's `CURRENT_TIMESTAMP` is still the leader's.

**Tests.** The first three of `PartitionTtlTest`. No test covers the restored table, which needs a period to end.

**Cost.** For a day after a downtime, expiry is late by its length. In an upgrade, it waits for the first upgraded node.
