# 20,000 pushes a second through one leader

## Problem

After [the earlier work](leader-throughput.md), the thread that orders commits took 57 to 72 µs per push, and the thread of the sockets 52 to 62.
Either alone was above the 50 µs that the target allows. Every member also wrote seven keys per push to RocksDB.

## Method

Three coordinators with heaps of 2 GB and 240 lightweight nodes ran on one machine, with pushes of one tablet. Figures are the CPU time of a thread
per push, over 8 s after a warm-up of 15 s. **Other work kept the machine at a load of 0.3 to 4 per core,** so rates and latencies are lower bounds of
what the code can do, and times vary by a quarter. Each figure is one run, and ranges are over all runs.

| Step | Leader's loop, µs | Its sockets | A follower's loop | Store's writer | Best rate |
|---|--:|--:|--:|--:|--:|
| Before | 57 to 72 | 52 to 62 | 39 to 44 | 20 to 24 | 11,500, on five cores |
| Only deeper inlining | 51 | 45 | 37 | 21 | 12,900, on five cores |
| Only that and speculation | 40 to 46 | 33 to 40 | 29 to 33 | 18 to 23 | 13,300, on five cores |
| Old flags; batches, prefetched labels, one version change per entry | 51 | 21 | 30 | 15 | 14,200, on five cores |
| And the newest bindings in memory | 45 | 19 | 26 | 17 | 20,200 |
| And the new flags (e357c312); the leader reuses decoded commands | 31 | 13 | 19 | 16 | 26,400 |
| And no lookup on the loop for a batch without commits (9ff75bfe) | 27 to 29 | 13 | 18 to 19 | 16 | 26,600 |

The three changes of the fourth row were not measured apart. With the final code, at a fixed 20,000 a second beside 5,000 snapshots, the leader's loop took 35 to 42 µs
and was 80% busy. Six such runs had a p50 of 137 to 271 ms, and a p99 of 317 to 647 ms; earlier runs at a higher load took seconds. With 1,000 snapshots,
the best run had 84 / 191 ms. The disk was shared too, and its part of those times is unknown. On 48 real machines, 10,000 real pushes a
second had 58 / 279 ms after their last byte, and the leader used 0.9 cores. **The aim of 40,000 a second is missed, and p99 250 ms at 20,000 is not shown.**

What remains of the loop is flat: two fifths apply entries, and no method has over 4%. Encoding commands (5%) and answering snapshots (up to 9%) could still leave it.

## Batches instead of ranges of IDs

A node with its own IDs would send one request per push instead of two. It was not built:

- The first request also tells the node whether its schema, table name and partitions are current, and whether the label has committed. Without
  it, a push that starts after an acknowledged `ALTER` or `TRUNCATE` would have to keep its body and run again, also after a parse error.
- One request per push is still 40,000 packets a second at the leader. Batches need 16,000 at any rate.

So the leader counts its pushes, and asks the nodes for the interval that keeps all of them at 8,000 messages a second. Below that, nothing waits. The
price at 20,000 a second on 240 nodes is up to 24 ms before each of a push's two requests, and a reservation waits for the commits of its batch.
A fixed interval by the count of nodes would delay a single busy node of an idle cluster.

With 20,000 pushes in flight that retry each refusal after 100 ms, the loop's time per committed push stayed at 27 to 30 µs. That run reached only
18,700 a second, at a load of 4 per core. The time of a refusal was not measured.

## Labels

Each member announces the labels of an entry when that enters its log, and eight threads read them until it commits. RocksDB's `multiGet` was not used,
so that each lookup reports its own error. Waking a thread for one label added a tenth to a follower's time at 150 pushes a second, so fewer than six stay on
the loop.

With 60 million labels, written directly to a store and read from the page cache:

| | |
|---|--:|
| Disk | 76 bytes each, 4.5 GB |
| Lookup of a new label, of a committed one | 16 to 25 µs, 36 to 50 µs |
| The same on the loop, with prefetching | 5 µs |
| Verification at a start; opening | 2.4 s; 0.04 s |

Three days of 20,000 a second are 5.2 billion labels: 390 GB, 6.5 GB of filters, and at least 200 s for a start. None of that was run. Verifying
after the start would be faster, but a member with a damaged store would then count as intact. The history of 7 days would be 12 billion records, so it
now has a setting.

A worker scans for expired labels, and deleting the label of a one-phase load no longer reads the history. With retentions of 10 s, and 12,000 to 19,000
pushes a second on a busy machine, all sampled labels and records of the oldest 70% of a run of 50 s were gone. Expiry then took about a quarter of the
leader's loop. A third of that planned the history's pages, which the leader has since stopped reading (c3dfbde7); the gain was not measured.

## Late rows

A commit wrote one record for each partition, for earlier snapshots. Now an entry writes one change with its tablet IDs, and every 256 changes or 8,192
versions are indexed by partition together. With one tablet in each of 401 partitions, a push takes 1.1 ms of the leader's loop at saturation, and 0.8 ms of a
follower's; it took about 5 ms. The rest is flat: about 2 µs per tablet to check, bind and publish it. On real processes at 67 pushes a second, three
coordinators that were still compiling took 13.6 ms per push without late rows, and 15.1 ms with rows in 400 partitions. The whole cluster took 2.5 times
as much, against a target of 1.5.

## Large pushes

The begin of a push that lasts over 100 ms now waits up to 50 ms for the next commit's entry, so a large push needs one entry instead of two. **The limit of
0.04 ms per MB is missed.** At 133 pushes a second on 48 machines, three coordinators took 0.32 ms per MB. An entry costs each member about 0.6 ms, spread over
system calls, wake-ups and cold caches, and there is one per commit up to 200 a second. The new flags also raise the one-time work of the compiler: in a run
of 30 GB on 24 nodes, the coordinators took 0.47 ms per MB, of which about half was not in their loops.

| Flags, in the first 32 s at 100 pushes a second | Optimizing compiler, ms per push and member | Leader's loop at the end, ms |
|---|--:|--:|
| Those of 0.3.0 | 0.3 to 0.8 | 2.1 |
| With speculation | 0.2 to 0.7 | 1.9 |
| And deep inlining | 1.0 to 2.7 | 1.8 |
| And ten times the thresholds of compilation | 0.02 to 0.7 | 2.9 |

So deep inlining costs each coordinator some seconds of CPU time after a start, which a short benchmark counts. We keep it, because the loop has no
slack at 20,000 a second.

## What went wrong

- **The flags that forbade recompilation** (`small-pushes.md`) cost a third of the loop. Lambdas were allocated through a native call, probably because
  some intrinsics need a trap. The earlier trial had put deeper inlining within the noise.
- **A leader left its group at some snapshots.** A worker's sync ended after the snapshot had closed the log, and its callback wrote to that file. It showed only
  because snapshots came every 10 s (e91d8b69). A heap of 2 GB now allows 40 s between them.
- **Merging buffered writes into scans** was meant to save the wait for the writer, and made the release of bindings 15% of the loop: nodes become durable at
  different times, which leaves thousands of short ranges. It is 3% from memory, and 12% when nodes lag by 4 to 8 s.
- **The young collector** copied the log and the feed three times, in pauses of 30 to 70 ms. Promoting at once gave 10 to 35 ms.

## A failed leader

The slowest push, with 240 lightweight nodes:

| Fault | Pushes a second | Slowest push, ms |
|---|--:|---|
| SIGKILL | 20,000 | 549 |
| SIGSTOP, and a successor that has led before | 667 | 722, 776 |
| The same | 20,000 | 1,248 |
| SIGSTOP, and a successor that leads for the first time | 667 | 1,162, 1,223, **1,552, 1,586, 1,726** |
| The same | 20,000 | **1,875** |

**So 1.5 s is missed in four of six first elections.** A new leader loads about 370 classes during its first 0.5 s. In the one slow run whose log we read,
the members had also had two tasks of over 250 ms within 30 s, from their start and a busy disk, so they waited 1 s instead of 0.6 s for the leader. Running a
leader's code on followers in advance should remove the first cause, and was not built.

## Tests

- `QuorumTest` is again that of release 0.3.0. Its wait for the voters had hidden that a restarted member could join 100 ms after its peers had elected a leader
  (e39524da).
- `LeadershipTest` again expects an exact count of syncs. It is 8 instead of 9, because two advances of the commit index share one.
- `cinder verify` passed on real processes whose leader allowed one message a second, so that nodes batched, with two faults. Half of the simulated clusters
  have that setting.
- `LabelTest` commits 200 loads instead of one before it counts records, so that the counter of the index exists.
