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
- A flush is one transaction, for which one replica of each tablet writes. If no replica of some tablet is complete, the whole generation
  becomes gaps. If a removal was already subtracted from it, the partition is built again instead.
- All values in memory are sums, so a query of another position adds or subtracts the deltas in between. Minima, maxima and sketches are
  therefore part of the key, and combine only after the flush.
- A missed delta comes from the other replica, or after half a second from its base rows.

In 80 seeds, the simulation had 3,827 flushes, 499 lost generations, 1,048 fetches and 1,392 computed deltas. It fails in most seeds if a delta is
computed for the wrong bucket, and in 1 of 80 if a lost generation ignores its subtracted rows.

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

## What remains

1. **Losing one tablet's generation makes gaps for all tablets,** and at 5,000 queries a second, reading those is an overload. Gaps per bucket
   would confine that. Their repair must reproduce how each transaction was spread.
2. Any gap in the live partition disables its cached rankings, and its repair invalidates their summaries. Two-phase loads, SQL transactions,
   file loads and loads with over 32 MB of deltas all leave gaps. Large repairs are paced, which was not measured.
3. A key of 11 characters takes 13 of a row's 17.5 bytes. Codes for strings would about halve the traffic and the tables.
4. Views with `MIN`, `MAX` or a sketch have no cached rankings, nor have queries that filter or omit further keys. The first design cached those.
5. A query waits for one round trip to a coordinator. Its snapshot could carry the recent commits instead.
6. After a restart of all nodes, the lost generation becomes gaps only about 6 s later, because replicas first wait for its deltas. If one replica
   restarts while the other is paused, queries took up to 18 s.
7. The placement ignores which replicas buffer, so in a cluster of two racks, both can be in one.
