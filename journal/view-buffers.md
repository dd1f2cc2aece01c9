# View deltas in memory

## The problem

[The first design](materialized-views.md) stored each load's deltas as segments, with an fsync on every replica. Black Friday has
667 pushes and about 60 million delta rows a second. With 16 tablets, each would get 667 versions a second, and each push would wait
for 48 more fsyncs. More tablets multiply the fsyncs and the bindings of each commit. Its cache of top groups also missed after
five idle seconds.

## Options

| Option | Outcome |
|---|---|
| Deltas as further manifests of the commit | Built first. 5f03508a is the last commit with it, and c6657c6b removes it. |
| Deltas stored beside the base segment | Not built. The base rows already are a durable copy, and reading them again is rare. |
| A store of its own, with checkpoints of all totals | Not built. It needs 200 MB per node and day, and its own spilling, repair, moves and purge. |
| **Totals in memory, flushed into the existing tablets** | Kept. Everything durable is reused, and lost memory becomes an ordinary gap. |
| Relays that batch the deltas of several pushes | Not built. A node gets 2.8 pushes a second, and a relay doubles the bytes. |
| Commits in the publish feed | Not built. That costs the coordinators one entry per node and commit. |

With 64 buckets on 240 nodes, a push sends 128 one-way messages, and a large one up to four times as many. Each of those nodes receives
about 1,000 a second. A commit adds one entry per view to a list in memory, and stores nothing. A replica reads that list ten times a
second from any coordinator, or when a query needs it.

## How it keeps the invariant

- The *position* of a base partition is the sum of its tablet versions. Every snapshot has it, so snapshots did not change.
- The deltas between two flushes are a *generation*. The coordinators store only its first base versions, and its last ones when it is closed.
- One replica of each tablet writes its flush. If neither is complete, that tablet's flush reads the base rows. Until 30c3baef, the whole
  generation became gaps instead. If that flush ignores how hot keys were spread, 9 of 40 seeds of the simulation fail.
- All values in memory are sums, so a query of another position adds or subtracts the deltas in between. Minima, maxima and sketches are
  therefore part of the key, and combine only after the flush.
- A missed delta comes from the other replica, or after half a second from its base rows.

Before 30c3baef, 80 seeds of the simulation had 3,827 flushes, 499 lost generations, 1,048 fetches and 1,392 computed deltas. Most seeds failed if a delta was
computed for the wrong bucket, and 1 of 80 if a lost generation ignored its subtracted rows.

## Kernels

One bucket of 64 with the benchmark's distributions, on a shared machine, per delta row or group:

| Step | First version | With flat loops (ba7c7e32) |
|---|--:|--:|
| Encoding, to 17.5 bytes | 95 to 190 ns | 65 to 120 ns |
| Adding to the totals, of 60 bytes per group | 120 to 210 ns | 85 to 100 ns |
| Flushing a group, to 7 bytes | 225 to 380 ns | The same |
| A store's top 100, from a summary and a generation | 0.2 to 0.3 ms | 0.15 to 0.4 ms |

The guess was 30 ns for adding. Servers inline little, which the flat loops avoid. Of the rest, about 40% are cache misses, although they
overlap, and 20% mispredicted probes.

## What whole clusters showed

Each figure is one run, with three views, and without the compiler on one machine.

| Cluster | Design | Without views | With them |
|---|---|--:|--:|
| 3 nodes on one machine, 60 MB/s, one bucket; CPU-seconds in a minute | Segments (0a2c73e4) | 39.9 | 57.7 |
| The same, on a later and cheaper base | Memory, on two replicas | 26.7 | 61.9 |
| 48 machines, 1.7 GB/s; cores, and p99 after the last byte | Memory, as first landed | 8.3, 208 ms | 24.6, 566 ms |

**On a small cluster, the segments cost less CPU time.** There, one tablet has all stores, memory fills within seconds, and about every
second row is a new group. So the hash tables combine little, and the merges remain. The segments' figure leaves out the merges after the
run. The new design was kept for the main job, where a generation has about seven rows per group and no push waits. The two were not compared
at that rate. The target of 1.5 times is missed by both on today's base.

The run on 48 machines led to these changes, whose separate gains were not measured on a cluster:

- Deltas go to two replicas instead of three. That saves a third of the bytes and of the adding, for less slack.
- A large push sends its deltas while it runs, instead of 14 MB just before its commit.
- 15% of the rankings had missed their summary, because one large row raised the bound on all omitted groups. The heaviest of those
  now have bounds of their own.
- A query had first added the pending deltas of all stores. It then added only those of its own, and undid that.

## The collapse on 240 machines

That last change was a mistake. At 200 pushes and 5,000 queries a second, queries took 34 ms at p50 and 176 ms at p99, until both replicas
of the largest store discarded their memory after 22 s. The generation became gaps, every ranking read the table, and the cluster never recovered.

Their metrics show 0.8 cores in queries, 0.01 in the thread that adds deltas, and memory growing by 30 MB/s. Each query searched the whole backlog
under a fair lock, so that thread added one delta per query, and each query made the next one slower. Since 0fb71f9a, a query adds a backlog of over
2 MB for good and searches outside the lock, and the thread has normal priority.

The largest store would still have needed 0.55 cores and 90 MB/s on hosts that have about one free core. So a replica now reports a value
with over 10 MB/s, and loaders divide it among eight tablets by transaction. Dividing by product would make the groups disjoint, but only
from that moment on. By transaction, each tablet has a share of every group, so the ranking over several days applies unchanged: each tablet returns
twice the limit and a bound, and the result stands if every group that could be within the limit came from all of them.

## Slow machines and lost buffers

In the [second run](black-friday-rates.md), ten saturated machines caused most of the tail. Each event should also cost only what it has lost.

| Event | Before | Since |
|---|---|---|
| A slow or silent replica | It kept buffering | It hands over to the third replica, which is complete from the next flush on |
| Uneven load | 64 buckets, and 8 tablets for a hot key | 80 buckets on 240 nodes, and up to 32 tablets by the key's rate |
| Both buffers of a tablet are lost | Gaps for all tablets | Only that tablet is flushed from the base rows |
| A view cannot answer | Every query read the table | One query per node does, up to 200 million rows |
| A revert or a `DELETE` | The consensus thread marked every view partition, and queries read the table | One marker, and queries wait for the repair |
| SQL transactions, and two-phase loads with one write | Gaps | Deltas |

Gaps per bucket were not built, because every snapshot would carry them. Neither were negative deltas in the removal's log entry: waiting needs no
second way to repair, but it delays queries. A revert's repair among 140 million rows took 1.2 s, down from 4 s, once it skipped wholly reverted segments. Queries waited up to 2.4 s
for a `DELETE`. A small repair now sends its rows to the cached rankings: at 200 queries a second, a revert caused 6 misses instead of 589.

A rehearsal on 16 machines still collapsed. Flushes waited for the memory of loads, wrote one replica after another, and were hedged to the base rows.
A suspected replica sent queries to the table, and a dead one was replaced only after 10 s. e023cc4b changed all five.

## The cost of deltas

| Three views, per base row | Before | After | Estimated roofline |
|---|--:|--:|--:|
| Bytes of deltas, now bit-packed by column (7ab0596c) | 15.05 | 6.27 | |
| Aggregating and encoding | 110 to 165 ns | 110 to 130 ns | 25 to 30 ns |
| Adding, per delta row | 100 to 120 ns | 80 to 105 ns | 55 ns |

Those times are from a busy machine. Grouping without branches gained nothing on sorted rows, took twice as long on others, and was not kept.

On a quiet machine with 12 nodes and 400 MB/s, three runs with views took 12.0, 12.5 and 12.8 ms of CPU time per MB at 1e5181b9, and 11.1, 12.2 and 11.7 at c6f8c007,
without the compilers. Without views, they took 4.3 to 4.7. **That is 2.6 times, and the target is 1.5.** The p99 after the last byte was 1.02 to 1.21 times that without views.

## A day's groups

Three nodes on a shared machine held 460 stores by 120,000 products in 8 buckets: 55 million groups, a tenth of the main job's. Beside 750,000 rows a second,
a ranking took 2.2 to 2.5 ms of CPU time, against a target of 2, and 11 to 14 ms at p99. One that missed its summary took about 50 ms. The view had 5 bytes per group,
and the summaries 34 MB. All buffers together had 310 MB, and up to 730 MB while the groups were loaded. None was discarded.

## The rack failure on 240 machines

At 65d3a974, beside 667 pushes a second and 1 GB/s from Kafka, 4,490 of 4,495 rankings a second were answered, in 91 ms at p50 and 900 ms at p99. With the file load,
4,322 were, in 140 and 3,177 ms. **After a rack was cut off, 2,626 were, and the cluster did not recover during the later faults or after them.** The coordinator's log of that
period was truncated, so this sequence is partly inferred from metrics:

1. Loaders in the rack had committed pushes whose deltas had not left them. Both replicas of about 33 tablets lacked the same few deltas.
2. A replica computed one delta at a time, only if it lacked at most 16, and gave up after 4 s. They computed 355, and discarded 120 buffers.
3. Each of those tablets then scanned all base rows of its generation, about 2 billion. Such a scan overflowed its buffer, started again, was hedged, and timed out. Query threads took 72 cores.
4. A partition has one closed generation, so the intact tablets could not flush their next one, and ran out of memory too.

The limits had assumed that computing is for one lost message, and that a flush is the cheap way out. For a few deltas, a flush from the base rows is thousands of times the work.
Since 8e744464, a replica computes up to 128 deltas, four at a time and in random order, for 40 s. A flush from the base rows scans 16 tablets at a time, is not hedged,
and has a timeout that grows with its rows. The cluster runs one per 24 nodes, or three.

Three local nodes, patched to drop all deltas for 2 s at 20 pushes and 40 rankings a second, reproduced steps 1 and 2, in one run each:

| | Discarded buffers | Flushes from base rows | Queries of the table | Refused rankings | Worst p99 of 5 s |
|---|--:|--:|--:|--:|--:|
| Before | 6 | 3 | 128 | 121 | 4.3 s |
| After | 0 | 0 | 0 | 4 | 1.1 s |

## What remains

[Queries of views under faults](view-queries-under-faults.md) has the later changes, and their open points.

1. Any gap in the live partition disables its cached rankings. File loads, two-phase loads with several writes and loads with over 32 MB of deltas leave gaps.
   On three local nodes, the rankings' p99 went from 38 ms to 73 during a 2 GB file load of the previous day, and to 123 in the 5 s after its commit. None was refused.
   That repair was not examined at full size. In that run, 46% of the rankings missed their summary, for a cause that was not traced.
2. A new partition inherits neither the spread keys nor the handovers of the previous one.
3. Views with `MIN`, `MAX` or a sketch have no cached rankings, nor have queries that filter or omit further keys. The first design cached those.
4. With one replica paused and the other restarting, three nodes on an overloaded machine took 21 s to recover.
