# Benchmarks of releases 0.1.0 to 0.3.0

These figures and methods were part of the manual until 0.4.0. Cells list every run, and bold figures are misses. Sections that name no
release measure development commits of 0.2.0.

## Steady state

| Release | Table | MB per CPU-second | MB/s | Push p99, ms | Rewrites per row | Stored bytes per input byte |
|---|---|---|---|---|---|---|
| 0.1.0 | 32 buckets | 67, 68, 68 | 822, 756, 549 | 423, 410, 606 | 2.2 | 0.180 |
| | 1,024 buckets | 28, 32, 31 | 369, 411, 359 | 857, 905, 836 | 2.3 | 0.189 |
| 0.2.0 | 32 buckets | 101, 118, 119 | 966, 888, 881 | 188, 353, 351 | 1.1 | 0.174 |
| | 1,024 buckets | 103, 118, 121 | 868, 1,019, 1,043 | 228, 182, 154 | 1.1 | 0.177 |
| | 30 partitions, first time | 84, 94, 93 | 776, 750, 822 | 343, 396, 339 | 1.0 | 0.181 |
| | 8 buckets | 115, 127, 134 | 872, 878, 923 | 245, 302, 299 | 1.1 | 0.173 |
| | 30 partitions, second time | 108, 105, 109 | 1,006, 967, 1,003 | 182, 204, 185 | 1.0 | 0.182 |

| Measure | Target | Result |
|---|---|---|
| Against 0.1.0: 32; 1,024 buckets | 2.5x; 4x | **1.5x, 1.7x, 1.8x; 3.7x, 3.7x, 3.9x** |
| 1,024 buckets against 8: MB per CPU-second; p99 | 80%; 1.25x | 90%, 93%, 90%; at most 0.93x |
| 30 partitions against 8 buckets, first time | The same | **73%, 74%, 70%; 1.40x, 1.31x**, 1.13x |
| The second time | The same | 94%, 83%, 81%; at most 0.75x |

**Method.** Commit 4ad4b9a2 alternated with release 0.1.0 on one virtual machine with 32 AMD EPYC vCPUs, 128 GiB and one
disk. After a warm-up of the same size, eight clients push 30 GB into each table, in the order above and in batches of 1 to 50 MB.
CPU time is that of all 24 nodes and 3 coordinators, until compaction has settled. The last two columns are medians, for one copy. No answer was wrong.

A day of loads adds [up to one merge pass](compaction.md#fewer-merges): about 2.5 ms of CPU time per MB, on top of the
measured 8 to 10.

```sh
bin/cinder cluster start --dir DIR --nodes 24 --coordinator-setting removal-delay-seconds=1
flags='--dir DIR --batch-size 50MB --size-spread 50 --query-rate 0 --warmup 0s --total-size 30GB'
bin/cinder bench $flags                 # warm-up
bin/cinder bench $flags --buckets 32    # likewise 1024 and 8, and --days 30
```

## Release 0.3.0 against 0.2.0

| Measure | 0.2.0 | 0.3.0 |
|---|---|---|
| MB per CPU-second, 32 buckets | 110, 117, 111 | 99, 107, 115 |
| With 1,024 buckets | 114, 120, 111 | 107, 117, 122 |
| In the warm-up | 77, 82, 83 | 76, 79, 74 |
| Push p50 in ms, at 67 pushes of 64 KB a second | 7.0, 7.4, 7.2 | 7.4, 9.1, 8.3 |
| Their p99 | 13, 16, 15 | 15, 18, 16 |
| Small store, ms | 38, 34, 36 | 44, 40, 35 |
| Largest store | 123, 108, 123 | 121, 115, 109 |
| Totals by category | 84, 77, 83 | 84, 78, 78 |
| Grand total | 30, 28, 33 | 31, 29, 27 |
| Lookup by hash key | 14, 16, 20 | 16, 16, 14 |

Commits 74f5a5e2 and 33ad3b60 alternated, with the method above. The queries read the settled 30 GB with 32 buckets. The small
pushes used `--rate 67 --query-rate 0 --batch-size 64KB --duration 15s`. A commit of 0.3.0 waits for one more sync of the leader's disk,
which doubles push latency if coordinator syncs take 300 ms or more. The other sections were not measured again.

## Queries

| Median ms | During loads: 0.1.0 | 0.2.0 | Settled: 0.1.0 | 0.2.0 | ClickHouse |
|---|---|---|---|---|---|
| Small store | 31 | **36** | 20 | **23** | 35 |
| Largest store | 255 | 108 | 237 | 86 | 91 |
| Totals by category | 62 | **75** | 57 | **62** | 150 |
| Grand total | 23 | **26** | 20 | **21** | 99 |
| Lookup by hash key | 9 | **20** | 7 | **11** | 89; 6 from its condition cache |

The targets are 0.1.0's times, and when settled also ClickHouse's plus 5 ms. Release 0.1.0 and ad0e5f60 ran once each on one machine, with
24 GB on 24 new nodes that share 32 vCPUs. ClickHouse had 30 GB on another; at that size, the largest store took **98** ms in Cinder. The
[journal](query-speed.md#top-groups-on-24-nodes) has its setup.

```sh
bin/cinder bench --dir DIR --scenario queries --batch-size 50MB --size-spread 50 --warmup 0s --rate 30 --total-size 24GB
```

All 78 queries of TPC-H, SSB and ClickBench [match DuckDB](join-order.md#comparison-with-duckdb), also in other join orders.

## Other targets

These figures come from development commits of 0.2.0.

| Measure | Target | Result | Method |
|---|---|---|---|
| [The first 5 GB](steady-state.md#three-versions) on 24 new nodes: `baseline`; 0.1.0; 0.2.0 | | 10; 19; 42 MB per CPU-second | One run each, with cold JVMs |
| [A long run](steady-state.md#as-much-as-the-disk-holds) | No growing backlog | 127 MB per CPU-second, 1.01 rewrites; settled in 5.5 s | 109 GB on 4 nodes and 8 vCPUs, once |
| [Cost of unused corrections and backups](corrections.md#the-cost-for-other-tables): loads; scans | 2% | 0.3%; under 0.1% | Their share of one CPU profile of 24 nodes |
| Nodes that a push waits for | 3 | One tablet's 3 per partition | By design; not measured on 240 nodes |
| [Rewrites per row after a day](compaction.md#fewer-merges) | 2 | 1.97 with 32 buckets, 1.15 with 1,024 | The real policy on a modelled day |
| [Idle CPU per node](idle-work.md) | 0.5% of a core | 0.38%, 0.43% | Two clusters of 4 nodes, 15 to 30 s after a load |

## Overload

`bench --scenario reconnect-burst`, one run per row: 6 nodes of 2 GB on 8 vCPUs, and clients on 8 others. Gateways push 1 to
50 MB over 30 partitions at once, and retry blindly. Controls are in parentheses.

| Gateways | MB/s | CPU beyond the control's | Parse time without a commit | Live push p99, ms | Query p99, ms |
|---|---|---|---|---|---|
| Target | 85% | 10% | 10% | 2x | 2x + 100 |
| 480 | 748 (836) | 9% | 0% | **478** (102) | **383** (105) |
| 480 | **612** (726) | 4% | 0% | 252 (130) | 252 (131) |
| 480, on tmpfs | **724** (865) | 9% | 0% | **263** (131) | 181 (174) |
| 2,000 | **628** (829) | **26%** | 0.3% | **210** (72) | 292 (129) |
| 2,000, batches of a quarter the size | 562 (478) | -3% | 0% | **1,158** (50) | **541** (113) |
| 480, one partition | **538** (808) | **26%** | 0% | 159 (103) | 237 (211) |
| 480, a tenth slow | **736** (929) | **14%** | 6.7% | **283** (84) | 256 (118) |
| 480, a node killed | **629** (812) | 5% | 0% | **264** (114) | 265 (146) |
| 480, whole restart | **292** (369) | **13%** | 4.7% | 561 (343) | 682 (469) |

Every batch loaded once, no query failed, no live push was retried, and latency was normal 5 s later. A second user with a
seventh of the gateways got 36 to 48% of the throughput. Beside 600 clients with small pushes, 50 MB took at most 1.7 s. The
[journal](burst-latency.md#result) has the conditions and the causes of the misses.

## Tail latency

```sh
bin/cinder cluster start --dir DIR --node-heap-mb 2048 --coordinator-setting removal-delay-seconds=1
flags='--dir DIR --utilization 0.6 --query-rate 100 --duration 10s'
bin/cinder bench --scenario pause-node $flags    # likewise slow-node and kill-node
bin/cinder bench --scenario file-load --total-size 1GB --batch-size 64KB --clients 50 $flags
```

Three clusters ran at once on tmpfs, each with its client on 10 of 32 vCPUs, at 900 to 1,700 pushes a second. Cells list
each run's p99 in ms, with its healthy phase's in parentheses. Bold figures exceed 1.5 times that plus 20 ms.

| Window | Pushes | All queries | The selective query |
|---|---|---|---|
| A node is paused | 29 (39), 52 (31), 27 (47) | 75 (79), 80 (79), 76 (82) | 37 (56), 66 (46), 50 (67) |
| The 10 s after | **97**, 42, 60 | 123, 72, 87 | **116**, 52, 76 |
| A node is slow | 66 (50), 69 (57), 65 (67) | 114 (94), 130 (96), 134 (112) | 92 (74), 95 (75), 100 (89) |
| The 10 s after | 75, 57, 72 | 156, 125, 163 | 115, 96, 134 |
| A node is killed | 52 (59), 71 (44), 47 (56) | 95 (120), 130 (89), 103 (96) | 68 (78), 97 (54), 69 (70) |
| Its restart, and 10 s after | **2,073, 17,590, 17,320** | **10,390, 10,020, 5,245** | **10,410, 10,020, 4,671** |
| A file load | 55 (37), 61 (64), 62 (89) | 99 (64), 100 (88), 100 (139) | 76 (44), 80 (76), 81 (139) |
| The 10 s after | 55, 49, 55 | 99, 116, 109 | 78, 78, 93 |

The restart saturated the shared cores, and **4 to 337 queries failed**. On [separate machines](#separate-machines), none did.

| Measure | Target | Result |
|---|---|---|
| A restarted node is listed as alive | 5 s | **6.1, 6.9, 5.9**; its ports opened after 3.3 and 3.2 in two of them |
| Pace of the file load | 28 MB/s | 99, 89, 101 |
| No commits: the leader is killed; paused; cut off | 200; 800; 800 ms | 99, 123, 134; 716, 736, 697; not measured |
| Two minutes of [`day`](tail-latency.md#the-day) on 120 nodes: failed queries; over 2 s | 0; 0.1% | 0; 0% with 78% of the CPU busy. 0; **0.27%** at half the rates, with 66% of another machine |

## Separate machines

Six nodes with 4 vCPUs, three coordinators and the client each had a virtual machine, of varying speed and 2 ms apart. Cells
list each round's p99 in ms, at 1,368 pushes of 64 KB (60% of the capacity) and 100 queries a second. The target is 1.5x + 20 ms.

| Fault of one node | Requests | Before | During | Until 10 s after the node is ready |
|---|---|---|---|---|
| Pause | Pushes | 51, 51, 45 | 58, 50, 45 | 42, 56, 49 |
| | Queries | 64, 59, 61 | 80, 78, 77 | 61, 69, 92 |
| Kill | Pushes | 42, 48, 44 | 43, 46, 48 | **185**, 51, 59 |
| | Queries | 62, 54, 51 | 75, 66, 83 | **149**, 73, 69 |
| Partition; power loss | Pushes | 54; 75 | 50; 61 | 80; 64 |
| | Queries | 70; 124 | 105; 93 | 107; 97 |

Later in three rounds, p99 reached **141 to 345**. A restarted node was ready in 2.3 to 3.8 s (5). In one reconnect burst, whose
clients all shared one network link, live pushes had a p99 of **3,003** ms against 656, queries **952** against 136, and a second user
got **16%** of the throughput. `cinder verify` passed through [partitions and power loss](tail-latency.md#the-second-run).

## Large nodes

| Measure | Target | Result | Method |
|---|---|---|---|
| [Rebuild](rebuild.md#tablets-that-follow-the-data) of 10 TB on 240 nodes | 15 minutes | 12.4 to 14.9 with 16 to 2,048 buckets; **172** for partitions from 0.1.0 | `RebuildModelTest`: real plans, modelled copies |
| Rebuild of 2.5 GB under load: p99 | 1.5x + 20 ms | Met for pushes; **missed once** for queries | Three runs on ten 2-core machines |
| [Balancing](rebalancing.md) | By bytes and writes | From over 50 GB apart to 15; from 0 to 12 written tablets per node to 8 to 10 | Scripted nodes |
| [Heap per TB](segment-store.md#one-rowset-per-file), beside caches | 10 MB | 284 bytes per file: 9.5 MB with segments of 30 MB, **14** with 21 MB | A node with 336,000 links to one segment: 7 TB |
| Event loop with 10; 120,000; 336,000 files | Constant | 1.6%; 1.7%; 1.8% of a core at 2 pushes a second | The same node |
| Start with 10; 120,000; 336,000 files | 5 s | **6.6**; 4.5; **8.2** s | The same node, on a saturated machine. The last has since [lost 1.5 CPU-seconds](segment-store.md#the-start-of-a-large-node) |
| Scrub | 3 days | 2.5 days | The same node, extrapolated from 50 s |
| A cold query for 0.1% of the rows | Only their row groups | Reads 1.8 MB; 25 MB without its filter | 122 MB of segments, after a restart |
| The files of a disk are deleted | Repaired in 30 s | Reported in 3.9 s, repaired in 5.4 | Three disks of 30 MB, under pushes; none failed |
| A disk fails | Only its replicas | Reported in 12.5 s; exactly its bytes repaired in 13.9 | The same |
| A disk is replaced; added | Works | Complete 1 s after the restart; takes new replicas | The same |
| A disk is full; [stalls](segment-store.md#scans-of-a-stalled-disk) | Only its replicas | No push failed; the other disks answered while 12 scans waited | One node with three tmpfs disks |

## Backups

One run on three local nodes of a busy 8-core machine, to a directory. A table of 20 million rows (232 MB) took 2.3 s to
[back up](../docs/backups.md), 0.7 s again after 1% more rows, and 2.8 s to restore. With 1,000 rows, on cold JVMs, the last two took
1.7 and 1.8 s.

## Peers

MB per CPU-second of three Cinder replicas on 4 nodes, and of one copy in each [peer](../docs/benchmark.md#peers), at 4c792b64.
Four comparisons ran at once, each on 8 of 32 vCPUs. The ratio is Cinder's median against the better peer's one run.

| Batches | Cinder | ClickHouse | DuckDB | Ratio | Target |
|---|---|--:|--:|--:|--:|
| 12 GB of CSV, 1 MB | 99, 99, 94 | 10.7 | | **9.2x** | 10x |
| 12 GB of CSV, 10 MB | 116, 135, 129 | 17.7 | | 7.3x | 7x |
| CSV, 64 KB | 7.3, 13.8, 11.3 | 2.2 | 7.1 | **1.6x** | 2x |
| CSV, 1 MB | 63, 68, 75 | 9.2 | 31 | 2.2x | 2x |
| CSV, 10 MB | 115, 128, 94 | 25 | 44 | 2.6x | 2x |
| CSV, 50 MB | 65, 108, 108 | 22 | 32 | 3.3x | 2x |
| JSON, 64 KB | 15.1, 11.6, 17.0 | 3.5 | 12.6 | **1.2x** | 2x |
| JSON, 1 MB | 88, 112, 111 | 21 | 67 | **1.7x** | 2x |
| JSON, 10 MB | 159, 152 | 47 | 105 | **1.5x** | 2x |
| JSON, 50 MB | 151, 146, 163 | 56 | 94 | **1.6x** | 2x |

In the last eight rows the peers followed Cinder's first run, on a host that was at times contended. Against that run, CSV has
1.0x at 64 KB and 2.0x at 50 MB. Those rows load at most 1 GB, so [compilation weighs more](peer-comparison.md) than in steady state.

All 14 table shapes meet their target, the CPU time of one ClickHouse copy. Each ran once:

| Against ClickHouse | Shape: Cinder / ClickHouse |
|---|---|
| 1.2x to 1.8x | `long-strings` 45 / 36, `200-tables` 58 / 35, `uuid-key` 42 / 24 |
| 2.2x to 2.9x | `parquet` 9.9 / 4.6, `json-reordered` 102 / 46, `gzip` 9.2 / 3.4, `decimal-38` 62 / 22, `256-buckets` 57 / 20, `hot-bucket` 62 / 22, `zstd` 11.9 / 4.1 |
| 3.4x to 6.2x | `quoted-crlf` 77 / 23, `200-columns` 73 / 21, `mostly-null` 72 / 18, `30-partitions` 43 / 7.0 |

```sh
flags='--coordinator-setting removal-delay-seconds=1'
bin/cinder compare $flags --clients 8 --scale 12.5 --engines cinder,clickhouse
bin/cinder compare $flags --node-heap-mb 2048 --clients 8 --workloads '(csv|json)-(64kb|1mb|10mb)'
bin/cinder compare $flags --node-heap-mb 2048 --workloads '(csv|json)-50mb'    # likewise each shape
```

Two [scenarios](../docs/benchmark.md#scenarios) ran once each, with the same flags and heaps:

- `kafka --duration 15s` met its targets on 8 vCPUs, with an earlier build under a profiler. Rows were visible in 405 ms at p99,
  and loading resumed 3.4 s after a node failed. A backlog drained at 32 MB per CPU-second, against 47 for pushes.
- `file-load --duration 10s` loaded 20 GB on 32 vCPUs at 122 MB per CPU-second, against 111 for pushes. It missed two targets:
  its **654** MB/s were below the rate of pushes, and a replica had **23** segments (20).
