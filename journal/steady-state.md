# Measuring the steady state

## Problem

The figures of 0.1.0 came from 960 MB on 4 nodes, which needs one merge pass. The headline is now 30 GB on 24 nodes.
[Performance](../docs/performance.md#steady-state) has the commands and every completed run.

## Runs

Release 0.1.0 (235bb6f) and 3cfd9b8 alternated, each on a new cluster, driven by the benchmark of 3cfd9b8. That commit was
built without one unused import, which broke its Maven build; bdedcef removes it. Later commits are not measured.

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
measurement with its queries and checks 70 to 100 s. So 0.1.0 never finished with 1,024 buckets, and that ratio is unknown.
No time remained for the sixth run, 8 buckets, 30 partitions, queries during loads, the peers, or the baseline 10adbe6.
Allow at least 40 minutes for the six runs.
