# Speed of the dashboard queries

## Problem

The first measurement cost 58, 522, 420 and 62 CPU ms. To stay within twice ClickHouse's time plus 5 ms on 8 cores, the
aim was 15, 100, 100 and 40 ms.

## Changes, measured in one thread

Four simulated nodes read 9.3 million sales rows in 32 tablets of 4 segments. Each figure is the least thread CPU time
in ms of at least 20 executions. All versions returned the same rows. The machine was saturated, and medians of the same
code varied by up to 2x, so small differences mean nothing.

| Change, added to those above it | Store 100 | Store 1 | By category | Total |
|---|---|---|---|---|
| None | 7.7 | 104 | 80 | 19 |
| Range conditions before other columns are read; sums without NULL checks; bulk string pages; top-N by selection | 8.1 | 77 | 86 | 12 |
| A string key's code is its group; strings are interned in separate loops | 5.9 | 65 | 64 | 16 |
| Bits are unpacked with a vector permutation | 5.1 | 90 | 42 | 11 |
| The first slot of each probe is loaded without a branch | 6.0 | 67 | 36 | 11 |

The first row shows that most of the first measurement was cold code and contention, not the operators. The parts of the
second row were not measured separately. The gain of the last row is within the noise.

With 60 more segments of 300 rows in each tablet, the median for store 100 was 8.4 ms (16.6 ms before the last two
rows, where unpacking led the profile). The workload's mix of 100 queries a second then costs about one core.

Decoding dictionaries lazily was planned and not built: they are cached, and were absent from the top of the profile.

## What only a real cluster showed

These runs had a load average of about 50 on 8 cores, and the JIT compiler took 14% to 26% of the profiled node.

| Finding | Change | Result |
|---|---|---|
| Testing each row's version was 32% of a node's samples. The guess was that gaps in a merged segment's versions defeat the range test | An exact test against the segment's version table | 12%, so the guess explained only a part |
| The rest was a binary search per row | A bitmap of hidden versions | Not measured |
| The final merge and sort, on one thread, were 11% of the samples | Four partitions by key, from 32,768 rows on | No gain was visible without idle cores: store 1 took 146 CPU ms before and 150 after |
| `SELECT *` of 14 columns streamed 0.34 million rows a second over HTTP; boxing and formatting were 55% of its thread | Text is written straight from vectors | 0.75 million, also in the first run of a JVM |

Before that last change, four columns streamed 1.6 million rows a second over HTTP and 1.3 million over MySQL.

## Small segments and many groups

With 100 queries a second beside pushes, query p99 was near 170 ms. Profiles showed cache misses more than instructions:
a selective query decoded the key column of every small segment, and 1,024 rows of each column where ten matched.

The method is the one above, with 18 or 98 segments per tablet, and the L2 cache flushed before each query. Cells are the
least / median thread CPU time in ms, on a saturated machine. The parts of a row were not measured separately.

| Change, added to those above it | Store 100, 18 | Store 100, 98 | Store 1, 18 | By category |
|---|---|---|---|---|
| None (first run; second run) | 5.0 / 6.8; 4.9 / 7.9 | 8.9 / 14.3; 9.3 / 14.5 | 72 / 104; 64 / 89 | 32 / 46; 30 / 37 |
| Run index; only rows in range are decoded; two-word string keys; one initial task; serial final merge (7434ea8) | 3.8 / 5.8 | 4.9 / 7.9 | 50 / 65 | 33 / 46 |
| Indexes cached apart from chunks; top-N candidates by abbreviated key; final merge in eight partitions (c910c9d) | 2.4 / 5.5 | 4.3 / 6.7 | 53 / 73 | 31 / 43 |
| Keys are compared and misses collected in two loops: no gain, removed | 3.2 / 4.9 | 3.8 / 7.6 | 56 / 71 | 31 / 44 |

A further small segment cost 2.6 to 2.9 µs at the median, and now costs 0.5 to 1.1 µs. Store 100 allocates 4.1 MB instead
of 8.7 MB. Store 1 still allocates 105 MB.

**Removing the parallel merge was wrong.** It had shown no gain before, and one thread uses less CPU. But on real nodes
the receiver's merge of store 1 had 2.2 times the samples of that node's scan. On 4 vCPUs the query took 49 and 46 ms with
a serial merge, and 43 and 37 ms with eight partitions, for about 12% more CPU. Each row is now hashed once for
partitioning, and not once per partition.

**Hedges fed an overload.** On a saturated machine, one node sent 1,217 hedge requests for 4,616 first ones. A token bucket
now limits them. Its own gain was not measured.

A node starts one task per scan, and doubles them every 3 ms while it has idle workers and the scan holds few groups,
because each task adds a copy of every group to the final merge. This schedule is reasoned, not measured.

## Top groups on 24 nodes

With 30 GB, each of 24 nodes has about 100,000 groups of the largest store. By arithmetic that exceeds the 64 MB after which a scan is
repeated tablet by tablet, and the query took 300 to 360 ms. Packing the groups would have halved the bytes, but not the merge. Keeping them on the replicas
for a second request would have tied a scan to one node, and ended its failover. Instead, replicas return their highest groups with a
bound on the rest, and a second, independent scan computes the candidates. [Performance](benchmarks-of-earlier-releases.md#queries) has the runs.

| Change | Largest store | Small store |
|---|---|---|
| Two scans (07cc9828) | 100 ms, against 298 for 0.1.0 | 22 and 26 ms, against 17 |
| Fewer branches in string and join probes (d9de1dff) | 15% less CPU time in one thread; 100 to 98 ms on a machine that ran the other queries 3% to 19% slower | |
| A second scan counts as 3 million rows, not 400,000, and all tasks' groups count | Not timed by itself | Not timed by itself |

**The first cost model was wrong.** It took a second scan for 2 ms, so the small store, with about 6,000 groups per node, got one too. But a
plain sum over that store already takes 7.5 ms on 24 nodes. The last row should restore its single scan.

The largest store is now bound by CPU: 2.2 CPU-seconds per query, of which 56% numbered strings and a third was the second scan's join. Each node
takes all 32 shared cores for its own, so its tasks build several copies of the groups.

Totals by category and the grand total are 4 to 8 ms behind 0.1.0 when settled. The cause was not isolated. The guess is skew: loads had written to only some of the 32
shared tablets, and a scan assigns tablets to nodes by their count, so its busiest node reads a larger share.

ClickHouse 26.7 ran as a library on the same generator's rows, with only the six columns of the queries and the sort key. After 35 s of merging it had
32 parts, and one merge that was stopped, so a settled table may be faster for the small store.

These were the runs before that last change, with 30 GB. The first (33da3e24) shared a machine with ClickHouse, and the second (a05deccb) one with 0.1.0.

| Median ms | During loads: 0.1.0 | 0.2.0 | Settled: 0.1.0 | 0.2.0 | ClickHouse |
|---|---|---|---|---|---|
| Small store | 34 | **39, 43** | 17 | **22, 26** | 35 |
| Largest store | 359 | 125, 123 | 298 | **100, 98** | 91 |
| Totals by category | 69 | **80, 88** | 63 | **68, 71** | 150 |
| Grand total | 26 | 25, **29** | 19 | **23, 24** | 99 |
| Lookup by hash key | 19 | 15, 18 | 16 | 10, 12 | 89; 6 from its condition cache |

Commit d47ad745 then assigned tablets by augmenting paths, so that no node reads twice its share. In the published pair, which has both changes,
the settled gaps are 1 to 4 ms instead of 4 to 9, which one pair cannot tell from noise. The lookup, which asks every node, was slower than in 0.1.0 there.
