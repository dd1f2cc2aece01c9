# File loads: writing each row once

## Problem

On [240 machines](240-machines-0.3.0.md), a load of 3 TB never committed. Each merge task listed all 12,000 splits, which held the
leader's event loop until it lost its term, and each successor repeated all running tasks. Even under a stable leader, rows were staged
twice, pulled, merged by one thread per tablet, and copied twice. The target is five minutes, with push p99 within 1.5 times.

## The two designs

**Staging, with its scheduler repaired** (1ba31236) indexes the splits by tablet. On one machine, 20,000 splits into 512 tablets then
commit after 3 s of merges, without an election. Its tasks and log entries still grow with the job.

**Runs** (c0444cfb). A task merges its split's chunks into one segment of 20 to 40 MB, and sends it to the three replicas of one tablet,
which write it to its final file. The last step only tells each replica which runs count.

| 300 GB on 24 machines of 2 vCPUs, beside 6.7 pushes and 10 queries a second; one run each | Staging | Runs |
|---|--:|--:|
| Seconds until 50%, 90% and the commit | 106, 175, **421** | 151, 224, **230** |
| Of those, after the last split | 246 | 6 |
| Push p99 after the last byte, before and during the load, ms | 244, 322 | 297, 330 |
| Query p99, ms | 172, 268 | 194, 285 |

Both had the earlier pacing, and the traffic ended 200 s into the second run. Each node has the share that it has of 3 TB on 240 machines.

| 5 or 6 GB on three local nodes of 2 cores; one run each, on a machine with other work | 0.3.0, shared | Runs, shared | 0.3.0, 24 buckets | Now, 24 buckets |
|---|--:|--:|--:|--:|
| MB per CPU-second | 97 | 122 | 72 | 66 |
| Bytes written per input byte | 0.77 | 0.50 | 0.81 | 0.79 |
| Seconds after the last split | 10.5 | 0.1 | 12.1 | 17.1 |
| CPU-seconds of merges in the next 8 s | 0.4 | 0.2 | 0.3 | 0.5 |
| Segments on a node | 30 of 38 MB | 30 of 38 MB | 87 | 48 |
| CPU-ms for one store's products; for a receipt | 12.5; 9.9 | 17.1; 10.7 | 16.4; 6.9 | 19.1; 7.7 |

Both designs leave shared tablets with the same segments, so neither needs a later merge. The query figures differ although the files do
not; the builds also differ in their query code, and an earlier build with runs took 14.5 and 10.6 ms. Three copies of the encoded rows
are 0.48 bytes per input byte, so runs write the minimum.

**Chosen:** runs for shared tablets, and staging for the rest. A table without shared tablets needs a shuffle. Pushing each bucket's rows
to its replicas was not built: it would stage three copies instead of two, and a result would name every tablet of each partition. So its
tasks stage as before, and only its bookkeeping is new. Its merges now keep every output of 12 MiB, which saves a second pass from about
400 MB per tablet. The run above is too small to show that, and its wider merges cost 9% more CPU time for half as many segments. This
layout has not run on many machines.

## Decisions

**Runs are not pending segments until the end.** Sending them as prepares would make them durable at once. But a part is the segments
0 to n - 1, and a repeated attempt would leave segments that must not count, so the commit would have to list its segments, and grow with
the job. A replica instead keeps runs under their attempt's ID, and later pages through the accepted attempts of its tablet. The commit is
unchanged. The cost: a restarted node forgets its runs, and copies them from a peer, or the commit goes ahead without it.

**A repeated split keeps its tablets.** A replica binds a part whose segment and row counts match. If two splits of equal size exchanged
their tablets in a repeat, a paused replica could bind its earlier part, with the wrong rows. This was found by reasoning, not by a test.

**Small outputs are staged.** A nightly file with a few late rows for 30 earlier days would otherwise give each of those days 12,000 tiny
segments. Below 10 MiB, a partition's rows are staged, and fill one tablet at a time.

**The leader chooses tablets,** because only it knows their fill and health. It doubles a partition's stripes as runs arrive. An estimate
from the first splits was rejected: files that are sorted by date would give the first day the tablets of the whole job. In
`FileLoadWorkScenario`, a table of 8 buckets ends with 240 tablets, none more than 20% above the mean, and over three quarters of the runs
have a replica on their own node.

**Splits and results are on disk,** and the heap has 60 bytes per split. The submission sends them in pages of 1,000 files, before the
command that starts the job, so the job never exists in part. The longest task of the leader has 1.7 million bytecode steps with 12,000
splits, and 3.3 million with a million; the limit is 5 million. Planning the last step still visits all of the job's tablets.

One real node with a heap of 2.5 GB listed and submitted a million objects of an S3 mock in 25 to 49 s, and three such nodes loaded them in
200 s. Seven of eight were empty.

**A new leader asks the nodes for their tasks.** Logging each start would double the log entries, and the node knows anyway.

## Pacing

The earlier floor of 0.1 processors came from a target of 30 minutes. In the run above, the feedback held bulk threads at 0.18 processors
and the hosts 31% busy, although the traffic needed 8%: on two vCPUs, the load's own reads, writes and network threads cause the run queue
time that the pacer takes for contention. Pacing also restarted from the floor whenever a node had seen no client for a second, and ignored
prepares. The floor is now 0.5, prepares count, and pacing ends 30 s after the last client (668d0af4).

With that, 48 such machines loaded 600 GB in 129 s, through a killed node and a killed leader, with exact totals and the hosts 53% busy.
Push p99 after the last byte was 354 ms, against 302 to 331 before. Query p99 rose from 221 to 396 ms, which is more than the 1.5 times that
is the target for all live traffic. Its cause was not isolated: the period also has both faults, and the queried day grows meanwhile.

## 3 TB on 240 machines

One run of 3b37f395 beside 67 pushes a second committed in **178 s**, without an election. The splits were done after 131 s, all but one
tablet had a majority after 149 s, and the last after 162 s. The commit then waited 16 s for third replicas, which is its limit of half the
time that the majorities took. On 48 machines, all of that had taken 6 s. The likely cause is that tasks left slow replicas behind, on hosts
with up to 60% stolen time, and that these copied their missed runs only at the end; the copied bytes were not measured. Copying them while
the splits still run, and counting such replicas against their tablets, are the next things to try.

Push p99 after the last byte was 432 ms, against 294 to 323 before, so just within 1.5 times. Server time rose more, from between 140 and
200 ms to 334, and query p99 doubled, from 503 to 1,041 ms. A lower floor was not tried.

A second load, with a node and then the leader killed, committed only after **342 s**. From 85 to 130 s, it almost stopped, and some pushes
timed out. The first guess was the change of leader, at 79 s. The nodes' metrics show another cause: they still held the first load's 7 GB,
and at that moment most disks fell below 5% of their 270 GB, the limit of placement. Each such replica counted as 128 runs against its
tablet. So all nodes sent their runs to the few tablets whose nodes had room, which were the slowest machines, because these had missed runs
of the first load. Eight nodes then refused copies for lack of space, and the last step took 175 s.

A disk now counts against its tablet only from the limit at which it refuses file loads, and the penalty is a fifth of the mean plus four
runs. `FileLoadWorkScenario` fills the disks during a load, and fails without this change. It has not run on real machines again.

## What failed

A task that had guessed a wrong record boundary could cancel a valid job, because lines within a quoted field looked like rows of 10,000
days. The refusal of partitions is now an error of the split, which counts only once its start is proved.

Repeating slow tasks hid a hung node. Its tasks were cancelled before their stall timeout, so it never counted as unhealthy, and each later
job waited 2 s for it. A task that is cancelled after a second without progress now counts against its node.

Prepares were first recognized by their class of work, which a node's checks of its disks share. An idle node was then paced too.

## The 455 tasks with `CORRUPT_DATA`

No data was corrupt. A node deletes the staged segments of an ended job within 2 s, but a merge keeps running until its lease of 4 s ends,
and reported the missing segments as lost. Cancelling a job during its merges on three nodes of 0.3.0 ended all six running tasks this way.
The count of 455 is about two for each of the 240 nodes. A merge now asks whether its job has ended before it reports a loss.

## Object stores

A read or listing that fails in its middle now continues for 15 s, so a truncated response no longer restarts a compressed file. Small
Parquet chunks of a row group share a request: a file of 14 MB with 40 columns and 10 row groups took 17 requests instead of 405. Text is
not read ahead, so a task's thread waits for each request of 4 MiB.

A Hive directory supplies a column's default. Refusing such paths would have broken loads of files that also contain the column. Reading
the log of a Delta or Iceberg table was not built: deletion vectors and column mapping change rows too, so a partial reader would still
give wrong ones.

## The tail, and a lower floor

A task stops sending a run to its third replica after a grace period. That replica then discarded what it had received, and copied the whole run
in the job's last step, one run after another. Now the task sends it a hint, and it continues from a holder at the same offset, up to four runs at a
time, while other splits still run. The leader does not learn of these copies, so a split is still repeated if its first holders all restart.

On four local nodes, of which one had a fifth of a processor, that node copied 184 MB of a load of 2.2 GB during the splits, and nothing after them. **That shows no gain in time:** the
control had no tail either, because the other replicas were a majority. It committed after 24 s, and the run with copies after 29. Two pairs on an idle machine took 29 to 30 s either way.
With two slow nodes, the last node missed no run.

The target is now 15 minutes, so the pacer's floor fell from 0.5 to 0.15 processors. On 240 machines, the threads that it paces took 37 CPU-seconds on each
node, which at that floor is 250 s. Three nodes with 2 vCPUs each took 12 pushes of 10 MB and 150 queries a second, on a table that did not grow. Each row is one run
of 12 s, and the cells are p50 / p99 in ms, before and then during a load.

| Floor; nice value of the tasks | Their processors | Pushes | Queries |
|---|--:|---|---|
| 0.5; 19 | 0.31 | 34 / 57, then 37 / 69 | 5 / 20, then 6 / 26 |
| **0.15; 10** | 0.16 | 35 / 59, then 35 / 77 | 5 / 23, then 5 / 21 |
| 0.15; 19 | 0.16 | 32 / 61, then 37 / 61 | 5 / 22, then 5 / 20 |

The run with the earlier settings failed, because the script's files changed. These nodes were only a fifth busy, so the doubled p99 of 240 machines did not
reproduce. There, the queried table also grew during the load, and the slowest machines had less than one processor.

Reads from an object store take a fifth as much CPU time as the tasks, on the carriers of virtual threads, which the pacer does not count. They stay there,
because only on a virtual thread does an interrupt close the socket of a cancelled task. Merges keep the priority of scans: with a lower one, they would outlast their claims,
and peers would repeat them.
