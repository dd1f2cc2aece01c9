# Measuring the steady state

## Problem

The figures of 0.1.0 came from 960 MB on 4 nodes, which needs one merge pass. The headline is now 30 GB on 24 nodes.
[Performance](../docs/performance.md) has the commands and the final runs.

## The first runs

Release 0.1.0 (235bb6f) and 3cfd9b8 alternated, each on a new cluster, driven by the benchmark of 3cfd9b8. That commit was
built without one unused import, which broke its Maven build; bdedcef removes it. Later commits have only the [shorter pair](#a-shorter-pair-with-1024-buckets).

| Order | Commit | MB per CPU-second, 32 buckets | 1,024 buckets |
|---|---|--:|---|
| 1 | 235bb6f | 51.0 | Stopped after about 110 s |
| 2 | 3cfd9b8 | 94.4 | 105.4 |
| 3 | 235bb6f | 62.9 | Stopped after about 140 s |
| 4 | 3cfd9b8 | 100.8 | 116.5 |
| 5 | 235bb6f | 64.7 | Stopped after about 130 s |
| 6 | 3cfd9b8 | Not started | Not started |

The gain with 32 buckets is 1.8x and 1.6x by pairs, and 1.5x for the worst run against the best of 0.1.0. **The target of
2.5x is missed.** Both commits got faster from run to run, so the machine's speed probably drifted.

The small store's query is 3 to 5 ms slower than in 0.1.0 with 32 buckets, which is also a miss. It was not profiled.

That 1,024 buckets beat 32 is probably an effect of the order: [earlier runs](shared-tablets.md#measurements) showed
compilation still falling after 40 GB. The order was not reversed to check this.

## What failed

We expected 170 s per run, and allowed 300. Starting 27 processes and warming them up took 70 to 89 s, and each
measurement with its queries and checks 70 to 100 s. So 0.1.0 never finished 30 GB with 1,024 buckets.
No time remained for the sixth run, 8 buckets, 30 partitions, queries during loads, the peers, or the baseline 10adbe6.
Allow at least 40 minutes for the six runs.

## A shorter pair with 1,024 buckets

Each commit ran once on 24 nodes with 1.5 GB heaps, on one machine of 32 vCPUs: 20 GB of 1 to 50 MB batches, after 8 GB of warm-up.

| Measure | 235bb6f | b982e40 |
|---|--:|--:|
| MB per CPU-second | 26.9 | 74.8 |
| MB/s | 570 | 1,004 |
| Push p99, ms | 380 | 137 |
| Rewrites per row | 2.27 | 1.04 |
| Stored bytes per input byte and copy | 0.189 | 0.177 |
| Query ms: small store; largest store; lookup | 31; 1,076; 11.0 | 32; 189; 11.6 |

The gain is 2.8x, so **the target of 4x is missed.** Compilation still took about 54 CPU-seconds of the run of b982e40.
The machine and the warm-up differ from those above, so the two tables are not comparable.

## Compilation, and what remains

Two profiles of 24 nodes with 32 buckets, in ms per input MB. Both include the compilation and the messages of the timed queries.

| Input before the profile | Row path | Merges | Event loops | Copies | Log | HTTP | Collector | Compilers | Coordinators |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 GB, at 92f6d1f | 2.5 | 2.2 | 2.2 | 1.2 | 0.9 | 0.5 | 0.2 | 3.9 | 0.4 |
| 90 GB, with direct reads and higher compile thresholds | 2.4 | 2.1 | 2.2 | 0.6 | 0.6 | 0.5 | 0.2 | 0.5 | 0.4 |

After 10 GB a node has served only 33 pushes, so such a run mostly measures its warm-up: 80 MB per CPU-second against 114.
No method has more than 5% of the second profile. Two thirds of the event loops' time is socket calls and their copies, for 0.8 MB
between nodes per input MB. Considered and not built:

| Idea | Estimate |
|---|---|
| Pooled native buffers from the socket to the disk | 4% |
| Copying, hashing and scanning the input in one pass through the L2 cache | 2% |
| A replica on the loader | 2%, with [skew](shared-tablets.md#what-failed-or-was-dropped) |
| Concatenating row groups instead of merging them | A third, but a query for one store would read a block of every 4 MB of input |

## The final runs

With a warm-up of 30 GB instead of 10, both releases gained, and the ratio with 32 buckets stayed at 1.7x. **The targets of 2.5x and 4x are missed.**
The warm-ups themselves gave 39, 50 and 48 MB per CPU-second for 0.1.0, and 76, 87 and 87 for 4ad4b9a2. The first run of 0.1.0 waited 91 s for the host's CPUs, and the others 7 to 10.

Late rows cost 12 to 29% more the first time than the second, probably for compiling their paths.

| Settled query, ms | 0.1.0, 32 buckets | 4ad4b9a2 | 0.1.0, 1,024 buckets | 4ad4b9a2 |
|---|---|---|---|---|
| Small store | 31, 32, 31 | 43, 32, 38 | 39, 32, 33 | 37, 33, 32 |
| Largest store | 355, 360, 355 | 114, 109, 114 | 1,452, 1,412, 1,393 | 108, 106, 102 |
| Totals by category | 77, 76, 77 | 82, 77, 79 | 95, 91, 90 | 79, 75, 74 |
| Grand total | 27, 26, 27 | 31, 29, 28 | 39, 36, 36 | 25, 26, 27 |
| Lookup by hash key | 16, 15, 16 | 18, 15, 15 | 9, 9, 8 | 10, 11, 13 |

## Three versions

One machine loaded 5 GB into 24 new nodes of each version, with 32 buckets and heaps of 1,360 MB. The tag `baseline` (10adbe6) gave 10.0 MB per
CPU-second and a push p99 of 2,965 ms, 235bb6f 18.8 and 705, and ad0e5f60 41.9 and 360. The baseline's next 15 GB gave 28.7, with 3.4 rewrites per row.

## As much as the disk holds

At dcfe20e3, 4 nodes on 8 vCPUs loaded 109 GB once, which took 53 of the 73 GiB that were free. They reached 648 MB/s and 127 MB per CPU-second, with a push p99 of
236 ms and a maximum of 1,303. Compaction settled 5.5 s after the last push, as in short runs. No replica ended with more than 88 segments, so the run
did not reach the second merge pass, which starts at 256 large ones. That pass is only [modelled](compaction.md#fewer-merges).
