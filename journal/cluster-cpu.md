# CPU time of a whole cluster

## Distance to the roofline

CPU-seconds for 960 MB in 1 MB batches, in one profiled run after the changes to inlining and the heap. The estimates
apply the prototype's single-thread rates to the same bytes.

| Stage | Estimate | Measured | Largest parts |
|---|---|---|---|
| HTTP | 0.4 | 0.9 | Netty, socket reads |
| Parse, sort, encode | 1.2 | 3.9 | Numbers 14%, string interning 13%, chunk writer 11% |
| Replicate and publish (node event loops) | 0.3 | 3.4 | System calls 29%, record codec 11% |
| Log write and fsync | 1.0 | 1.1 | |
| Raft and state machine | None | 3.0 | Record codec 19%, RocksDB 12% |
| Compaction | 1.4 | 2.9 | Chunk writer 14%, radix sort 12% |
| C2 | None | 2.0 | |

The profile is flat. The estimate of 130 to 260 MB per CPU-second left out the protocol's cost per tablet and per
message, and came from one thread that had its caches to itself. The best side-by-side run, just before 5b61bcb and on a
quiet host, gave 58.5 against ClickHouse's 14.1 at 1 MB, and 78.8 against 24.0 at 10 MB. The final runs were worse.

## Changes

Single runs, each beside its control unless stated. [jvm-settings.md](jvm-settings.md) has the JVM flags.

| Change | Result | Kept |
|---|---|---|
| Raft entries up to 5 ms apart under concurrency, and publish polls every 100 ms instead of 10 | 40.4 to 42.6 MB per CPU-second | Yes, polling at 50 ms |
| One composed method handle per record | 4 KB pushes: 2,535 to 2,624 a second, and 3,715 to 4,523; no gain at 1 MB | Yes |
| Reused log arrays, queued merge fetches, staggered merges, sorted store writes, a memtable filter | Not measured separately | Yes |
| Peers merge from 116 segments, and pacing starts at 120 | Two tests failed: 50 concurrent loads did not all commit, and pacing halved the rate | No |

## Large batches

A merge of 10 MB pushes has about 1.5 MB, which was too large for an announcement and for one fetch response. For each peer,
the source read it once to verify and once to send, and the peer read it back. Results of up to 2 MiB now travel in the
announcement. The table compares aeff456 with f15f8e2, which also has the [shorter kernels](segment-codec.md#instruction-counts).
The announcement was not timed by itself; the kernels alone cut the merge time by a quarter. It gives medians of three alternating
runs of 96 x 10 MB on 8 cores.

| CPU-seconds | Before, 20 s of warm-up | After | Before, 50 s | After |
|---|---|---|---|---|
| Parse, sort, encode | 3.6 | 3.3 | 3.6 | 3.0 |
| Merge, copy, checkpoint | 3.7 | 2.0 | 2.5 | 1.8 |
| JIT compilers | 2.4 | 2.0 | 1.4 | 0.9 |
| Node event loops, half in the kernel | 1.5 | 1.1 | 1.1 | 1.0 |
| Log, HTTP and coordinators | 1.3 | 1.3 | 1.2 | 1.0 |
| MB per CPU-second, each run | 67, 70, 74 | 84, 106, 94 | 87, 92, 90 | 116, 117, 110 |

After 20 s, a node has received only about 300 such pushes. A compilation log showed 3,300 optimized methods per node before
the measurement and 220 during it, of which 40 were recompilations. So that cost is the end of the warm-up, and no method
causes it. The default warm-up stayed at 20 s, so that figures remain comparable. In `cinder compare`, 60 s then gave
no consistent gain: 76, 87 and 103 MB per CPU-second, against 93, 100 and 103.

Direct I/O would halve the 0.8 CPU-seconds per GB of merged files, about 2% of the total. It was not built, because queries
would then read every new merge from the disk.

## The limit at 32 cores

Throughput should triple from 8 to 32 cores, but it only doubles. Independent processes do no better on that machine. Each of
three runs started one `ParserBenchmark sales:csv:4000` per vCPU; they share no lock, socket or file.

| MB/s, each run | 8 vCPUs | 16 | 32 | 32 against 8 |
|---|---|---|---|---|
| Sum of independent parsers | 4,864; 5,352; 5,235 | 9,106; 9,612; 7,505 | 9,087; 10,945; 9,532 | 1.9; 2.0; 1.8 |
| 10 MB pushes at fb552cc | 683; 718; 657 | | 1,482; 1,347; 1,413 | 2.2; 1.9; 2.2 |
| The same at 9eeee40, before any tuning | 389; 417; 415 | | 540; 851; 889 | 1.4; 2.0; 2.1 |

The 32 vCPUs deliver the work of about 16 cores, as hardware threads would. The disk is the next limit: Cinder wrote 1.5 to
1.6 GB/s, and four direct writers reached 1.9 to 2.1. No event loop was over half busy, and 26 to 31% of the vCPU time was idle.

## Against the baseline

Three alternating runs loaded 960 MB from eight clients, on all 32 vCPUs. `baseline` already compacts.

| Batch | MB per CPU-second at `baseline` | At c73035b | MB/s at `baseline` | At c73035b | Push p99 ms at `baseline` | At c73035b |
|---|---|---|---|---|---|---|
| 1 MB | 35, 46, 42 | 77, 84, 83 | 284, 321, 311 | 273, 298, 291 | 52, 44, 66 | 38, 39, 39 |
| 10 MB | 63, 68, 67 | 95, 95, 93 | 864, 855, 859 | 959, 833, 866 | 115, 95, 99 | 111, 208, 108 |

Eight clients do not saturate that machine. They gain no throughput, because their commits now wait to share an fsync.

## Collapse after a cold start

At 67 pushes and 100 queries a second, a cold cluster built a backlog and had not recovered after 150 s. The first guess
was the queries. But fewer tasks per scan, and nice values of 4 and 10 for their threads, changed nothing: four of four
clusters were still stuck after 60 s. By thread, the time went to the nodes' event loops and the collector.

The explanation, from the code: pacing reacts to published segments, so a whole backlog passes it at once. Replicas then
refuse prepares, and each load resends its segments every 100 ms. With at most 32 rounds per loader and table, and the
compaction debt computed in constant time, four of four clusters had drained and settled after 38 to 44 s.

Warm, the same workload had a push p99 of 33 ms in its best run, and 73 to 325 ms in others. One run with a node kill,
before this fix, had 43 ms while the node was down and 113 ms after its restart, with a query p99 of 377 ms.

## Trade-offs

Each alternative was timed through a temporary switch in the same build. The commits hold the designs.

| Choice | Chosen | Alternative | Commits |
|---|---|---|---|
| Merge once and ship, or on every replica: MB per CPU-second | 40.4, 40.4 | 33.8, 33.7 | 4e17e6b, replaced by 0281aee |
| Merge from memory, or from the page cache: the same | 40.4, 40.4 | 43.3, 39.3 | 6281f21, reverted by e0ee7a9 |
| The same: background CPU-seconds under 4 KB pushes | 3.5, 5.1 | 4.4, 6.6 | |
| The same: push and query p99 ms, open loop | 33 and 32 | 39 and 51 | |
| Race a complete 50 MB original, or wait: retry ms | 198, 142, 123 | 116, 195, 190 | 495a11b, reverted by 0821e00 |

Memory wins only for tiny segments. Racing and waiting were equally fast against a healthy original, and their CPU
time was not compared. Racing stays because a retry then does not depend on a slow loader.
