# LOSS-26: one wrong clock, or an aborted load, expired current partitions

**Found by** independent tests of the coordinators, the manual and corrections, run by a model.

**Symptom.** With the leader's clock a year ahead, last month's partition expired early. If a file load filled the partition
column with `CURRENT_TIMESTAMP`, all current partitions did. An aborted load with a row of today expired all rows of an idle
table. By the code, a restored table also lost its oldest partitions at once.

**Cause.** The only bound on the leader's clock was the end of the newest partition. That lies up to a period ahead, can come
from the same clock, and also existed for partitions without a commit.

**Fix.** `ExpiryClock` takes the earliest of the leader's clock, the clock of each live node, and the oldest stamp of the
history plus the monotonic time since. Only partitions with a commit count as the newest. A restored table keeps the time of its
snapshot until its first load.

**Rejected.** Counting from the start of the newest partition: a monthly table with `7 DAY` would keep rows for a month.

**Second attempt.** The first fix took the median of the nodes' clocks, so the leader and most nodes outvoted a correct clock. A
new leader also decided before it had heard from every node. Late expiry loses nothing, so one clock now suffices to prevent it.

**Remaining.** If all live processes are ahead, from their first change or for longer than the history, no fix is possible. Take a run
with correct clocks, in which a partition must expire, and repeat it a year earlier with all clocks a year ahead. Every process
reads the same clocks, messages and files (`known_time_travel.py early_expiry`). A file load's `CURRENT_TIMESTAMP` is still the leader's.

**Tests.** The first four of `PartitionTtlTest`. No test covers the restored table, which needs a period to end.

**Cost.** For a day after a downtime, expiry is late by its length. It is also late by the error of the clock that is furthest
behind. In an upgrade, it waits for the first upgraded node.
