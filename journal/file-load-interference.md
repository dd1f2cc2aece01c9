# Why a file load slowed pushes and queries

## Problem

Beside 67 pushes a second, a 20 GB load kept 44% of its speed. Push p99 rose from 45 to 452 ms, and query p99 from 46 to
400 ms. The targets are half the speed, and at most twice each latency.

Each push's phase times were aligned with the safepoint logs of all servers, and each thread's run queue time was summed.
Nearly every one of the slowest pushes overlapped a collection pause. All machines were shared with other work, so
compare only figures of one table. Each is a single run.

## Disk

A script overwrote and synced 150 KB every 4 ms, as the segment log does, beside six writers of 12 MiB files or eight
readers. The disk was virtual, with ext4 and a readahead of 8 MB.

| Other traffic | MB/s | CPU-seconds per GB | Log fsync p99, ms |
|---|--:|--:|--:|
| None | | | 1.3 |
| Writes, one fsync per file | 582 | 0.78 | 50 |
| One per 4 MiB | 587 | 0.80 | 16 |
| One per 2 MiB | 568 | 0.75 | 9.5 |
| One per MiB (chosen) | 581 | 0.80 | 3.1 |
| Direct writes | 812 | 0.39 | 2.4 |
| Buffered reads | 878 | 1.01 | 88 |
| Direct reads of 512 KiB (chosen) | 816 | 0.23 | 23 |

Direct writes were not built: merges, copies and queries read those bytes again soon, and would then go to the disk.
Deletions remain unpaced. With synchronous discard, deleting 800 MB raised the fsync's p99 to between 4 and 13 ms.

## Collector

| Finding | Change |
|---|---|
| The heap started at half its size. Each growth touched the new pages within a remark pause, of 349 to 817 ms. | Nodes start with their whole 1 GiB. |
| After one burst of promotions, the adaptive threshold kept marking running at 35% occupancy. Class unloading took 20 ms of each remark. | A fixed threshold of 62%, and a young generation of 256 MiB in place of 128. |
| A task's segments, up to 32 MB, outlived several young collections. | Each slot copies them into one reused array. By itself, this did not stop the continuous marking. |
| By its eviction order, a full scan beyond the chunk cache replaced all of it and got no hit. | Scans replace the contents at most once in two minutes. Its own gain was not measured. |
| Compaction and file loads shared mergers, which reallocate for each change of layout: up to 5% of all allocation. Pieces outgrew their buffer: 5%. | Separate pools, and a larger buffer. Their own gains were not measured. |

| 4 GB on 8 vCPUs: pauses of all four nodes | Before | With the first three changes |
|---|--:|--:|
| Alone: total; marking cycles | 2,030 ms; 38 | 400 ms; 0 |
| Beside pushes | 2,190 ms; 29 | 790 ms; 4 |

With pushes at saturation beside a load, a 1 GiB heap still has a full collection about every 30 s in a cluster of three.

## Processors

Each trial loaded 4 GB on 8 vCPUs. Alone, that ran at 605 to 622 MB/s. Without a load, push p50 was 10 ms and p99 23 to
30 ms. All rows but the first have the disk changes and the first three collector changes.

| Bulk threads | MB/s | Push p50, ms | Push p99, ms |
|---|--:|--:|--:|
| Before: nice 10, and pauses in proportion to run queue time | 373 | 18 | 55 |
| Nice 10, and fewer tasks at once while they wait in the run queue (48a8c86, removed in f114be0) | 474 | 19 | 69 |
| Nice 10 only (chosen) | 581, 491 | 19, 21 | 52, 47 |
| The same, with time slices of 0.5 ms for the other threads | 570 | 18 | 47 |
| Nice 10, with time slices of 0.2 ms | 474 | 24 | 67 |
| Nice 19 and `SCHED_BATCH` | 504 | 20 | 50 |
| `SCHED_IDLE` | 457, 484 | 14, 15 | 40, 41 |
| Nice 10, with ZGC: fewer tasks at once; no limit | 422; 452 | 19; 26 | 49; 70 |

The guess that fewer running tasks would help was wrong: an event loop waited 151 µs per wakeup with the limit and 155
without. Confining bulk threads to half of the processors failed too: on a slower machine, p99 was 70 and 76 ms with it,
and 93 and 63 ms without.

`SCHED_IDLE` is the fastest, but is not safe. A safepoint waits for every preempted thread. On one core beside one busy
process, reaching it took up to 1,404 ms with that policy, and 33 ms with nice 10. An unprivileged thread cannot leave it.

## The baseline is not a control

Three percent of the queries read the whole table or a ninth of it, so they determine p99. The pushes grow that table to
1 GB during the baseline, and to 4 GB or more during a 20 GB load. Without any file load, the slowest query took 32 and 43 ms
at 0.5 GB, and 128 ms at 5 GB. The second level of compaction also starts only after about 28 s. The targets are unchanged,
but the scenario now also reports the same traffic at the same table sizes without a load.

## Result

One run of the 20 GB scenario at 36c8ee5, on 8 vCPUs that builds and tests also used, at a load average of 16 to 42.
Limits are in parentheses.

| Figure | Before | After | Control |
|---|--:|--:|--:|
| MB/s alone | 491 | 393 | |
| MB per CPU-second alone | 74 | 75 | |
| MB/s beside pushes | 217 (246), missed | 295 (197) | |
| Push p99, ms | 452 (91), missed | 114 (123) | 43 |
| Query p99, ms | 400 (92), missed | 401 (193), missed | 139 |

The other work may have slowed the load alone and the baseline, which would loosen the limits. Direct reads and more
fsyncs may also have slowed the load. Against the control, which ran on a quieter machine, both latencies more than doubled.

The nodes had eight full collections of 191 to 245 ms, four of them during the load beside pushes. They left 390 to 590 MB
live, so the fixed threshold has little room on a 1 GiB heap. A threshold of 55% with a reserve of 20% still had seven, and
about 200 marking cycles per node. That run shared the machine too, and reached its time limit before its report.

A run at 06d71b1 had the machine alone. It loaded 369 MB/s alone and 249 beside pushes (185). Push p99 was 169 ms (136) and query
p99 214 ms (88), against 38 and 75 in the control. Both latency targets are missed. The load alone was 1.9 times as fast as
saturating pushes, against 2.1 times before these changes.
