# Writing large loads once, and the merges of a whole day

## Problem

Ingest cost 4.7 times the limit of its design, and the merge with its transfers was over a third of that. On 240 machines, nodes
wrote 2.0 bytes per input byte. A prototype that wrote large pushes to final files and never merged them gained 1.6x.

**That gain was not reached: with the merge counted, it is about 1.04x.** Nearly all of it came from omitting the merge.
[Packs](packs.md) have since replaced the part files, and defer that merge.

## A day, estimated

For 240 nodes and pushes of 1 to 50 MB. A push has 3.5 segments of 0.5 MB on average, and a tablet takes 4,096 pushes.

| Traffic | Policy | Rewrites per row | Segments per node and day |
|---|---|--:|--:|
| 667 pushes a second | No merge, or one after the day | 0, or 1 | 2.5 million |
| | One segment per push, and no merge | 0 | 720,000 |
| | **64 at a time, into 40 MB** | 1 | 41,000 |
| | 128 or 192 at a time | 1 | 20,000 or 14,000 |
| A file load of 3 TB, in runs of 20 to 40 MB | No merge from 8 MB | 0 | About 200 |
| Tiny late pushes | Tiers of 64; see [compaction.md](compaction.md) | 1 to 3 | At most 20 per replica, or 2 below 1 MB |
| View deltas | See [merge-rule.md](merge-rule.md) | Shrinks with each pass | About 20 per replica |

A node keeps a few hundred bytes of heap for each segment, and writes all of them in each checkpoint. A query for one store reads
at least a block of each. So the unmerged day does not fit, and every row needs one merge, now or later. Deferring it moves
CPU time out of a short benchmark, and saves none. `CompactionPolicyTest` runs the pushes, the file load and tiny loads.

**Wrong guess:** that 0.3.0 merges a day twice, so that one wider pass would save the second. Its second pass starts at 256 results,
or about 10 GB, and a tablet is full by then. Only smaller pushes reach it.

## Method

Two clusters of three nodes ran at the same time on the same four cores, each with its own `cinder bench` of 3 GB in pushes of
1 to 50 MB, until compaction had settled. The machine's load average was 50 to 200, so only the two sides of a row compare. Equal
code differed by 3% in one such pair. *Written* is bytes per input byte; three copies before and after one merge take 0.93.

## Each change

Each row is one pair, with switches in one build.

| A | B | MB per CPU-second, A / B | Written, A / B |
|---|---|---|---|
| Log; merges of 128 | Part files from 512 KiB | 88.6 / 91.7 | 1.41 / 1.13 |
| Part files from 512 KiB | **From 256 KiB** | 94.2 / 94.9 | 1.17 / 0.97 |
| The same, with pushes of 1 MB | From 128 KiB | 65.7 / 58.3 | 1.79 / 1.01 |
| Log; merges of 64 | Part files; merges of 128 | 109.3 / 109.2 | 1.24 / 1.12 |
| Log; merges of 64 | Part files; merges of 192 | 68.4 / 63.3 | 1.24 / 1.19 |
| Writes of 4 MB | Each chunk at once | 85.4 / 78.4 | 1.15 / 1.49 |
| The same | Each chunk at once; part files from 128 KiB | 99.4 / 89.4 | 1.14 / 0.96 |

Without any merge, a run of 2 GB reached 112, between runs of 68 and 89 with it. It stored 0.136 of the input, against 0.174.

**Part files** (e1541951) have a header before each segment, and a start replays those that its checkpoint does not name. A
reference in the log would have needed no new recovery, but a second sync after that of the file.

**Wider merges lost.** Commits 7d928080 and 7691e85c merged 192 and 128 chunks, and 3b37f395 returned to 64. A round takes about
115,000 rows, so with more inputs it visits each block more often: a row cost 20 to 40% more. Against 0.3.0, the build with 128 was 5
and 6% slower in two pairs. It would halve the segments of settled tablets.

**Mapping a large dictionary's codes once per row group** took a merge of 64 real segments from 264 to 241 ns per row, as the means
of eight alternating runs, of which it won six.

**Sending each chunk at once** shortened the median time from the last byte to the answer at 1 Gbit/s: from 32 and 36 ms to 21 and 22
for 50 MB, and from 21 and 23 to 21 and 19 for 10 MB. For its 8 to 10% of CPU time, a load does so only while it waits for its client
(c44298bd). The benchmark's clients rarely make it wait, so the next table omits most of that cost. Loads with view deltas or many
tablets still collect their segments. The latency was measured before those conditions were added.

## Against 0.3.0

The new side also has other changes to the row path and the event loops. A first pair, with cold compilers, gave 39.6 / 36.4.

| 0.3.0 / new | Pair 1 | Pair 2 | Pair 3 | With 5 queries a second |
|---|---|---|---|---|
| MB per CPU-second | 69.9 / 72.6 | 79.4 / 83.5 | 91.4 / 93.6 | 61.8 / 63.5 |
| Written | 1.24 / 1.09 | 1.29 / 1.08 | 1.25 / 1.06 | 1.28 / 1.11 |
| Stored per input byte | 0.174 / 0.174 | 0.174 / 0.174 | 0.174 / 0.174 | 0.174 / 0.174 |
| Settled: a small store, ms | 36 / 33 | 33 / 27 | 31 / 26 | 28 / 27 |
| Settled: the largest store, ms | 243 / 251 | 201 / 232 | 212 / 219 | 211 / 222 |
| Queries during the pushes, median ms | | | | 81 / 95 |

Queries on recent rows were slower in that one pair. Part files bypass the page cache, whereas the log's newest segments are in
memory, which is a likely cause; it was not isolated.

## Partitions of tiny loads

The query is one store's sum over 4,000 partitions of 64 tiny loads each, and its control has one load each. The target is 2.

| Build | Segments of both tables | Ratio of CPU time |
|---|--:|--:|
| 0.3.0, on a less busy machine | 225,678 | 19.5 |
| An idle replica merges its small segments if they total 1 MB or less (7d928080) | 20,254 | 6.3 |
| The first 256 small loads of a partition share one tablet (ce07dbc1) | 8,295 | 1.2 |

The last row also has a fix of the scan queue, whose cost was quadratic in its tablets. A partition with more small loads still
spreads over one tablet per node.

## Late rows

Each prepare recounted the segments of each of its tablets, which took 31% of the nodes' time when pushes had late rows in 400
partitions. Replicas now maintain those counts. **The target of 1.5 is still missed:** such a push cost 97 ms of CPU time against 32
without late rows, in a run that saturated its four cores. The ratio of 0.3.0 was 2.5 and 3.1 on eight. Each partition still gets its own
segment, version and merges on three replicas; late rows would have to share one segment.

## What stands in the way

Of about 11 ms per MB on this machine, the merge takes 2.5 and copying its result about 1.5. The merge's profile is flat: its largest
method had a seventh of it. What remains is a faster merge kernel, pooled buffers for the copies, and making the one pass also the
rewrite by bucket, which needs cheap bookkeeping for millions of segments.
