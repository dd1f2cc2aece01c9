# JVM settings and cold starts

## Problem

After 20 s of warm-up, the reference workload in 1 MB batches still spent 15 of 60 CPU-seconds in the optimizing
compiler, C2. Without a warm-up it ran at 3.5 MB per CPU-second, with 59 of 142 seconds in C2.

## Trials

Each row is one run beside its control, at the same time on other cores. Rows cannot be compared with each other,
because the host's speed varied by a factor of two.

| Change | Measure | Control | Changed | Kept |
|---|---|---|---|---|
| Transparent huge pages | MB per CPU-second | 15.9 | 18.9 | Yes |
| Parallel collector | The same | 18.9 | 18.8 | No |
| Parallel collector and compact object headers | The same | 42.6 | 43.1 | No |
| Scalar kernels only | The same; cold | 18.9; 3.5 | 18.8; 3.8 | No |
| C2 only for the row path, by compiler directives | The same; cold | 21.5; 6.1 | 20.9; 7.3 | No |
| Less inlining, and a young generation of 256 MB | The same; cold | 21.5; 6.1 | 31.6; 7.6 | Yes |
| Lower C2 thresholds | The same; 4 KB pushes a second | 42.6; 2,624 | 43.0; 2,996 | Yes |
| Warm-up until the vector kernels stop allocating | MB per CPU-second, cold, closed loop | 3.5 | 3.4 | No |
| Warm-up of at least 400 batches | CPU-seconds of load threads in the first 15 s, open loop | 31 | 6 or less | Yes |

Inlining and the young generation were changed together, but show in different threads: C2 fell from 11.4 to 3.9 s, and
the system time of the background threads from 7.1 to 1.7 s.

## Wrong guesses

- That the vector kernels make a cold node slow. With eight closed-loop clients they hardly matter. They do when an
  open loop keeps every load thread busy while the compiler needs the cores.
- That protocol code does not need C2. The directives saved 7.4 s of compilation, but the event loops went from 11.9 to
  15.9 s, and that cost would never end.

[push-overhead.md](push-overhead.md) and [small-pushes.md](small-pushes.md) have later trials.

## What keeps compiling

The compilers had 12% of the CPU time on 24 nodes, even after 10 GB. We suspected deoptimization, but a compilation log
showed none that repeats. During 10 GB on 12 nodes, first C2 compilations took 59% of a node's compile time, C1 20% and
recompilations 19%. A node receives only a few hundred pushes in such a run, so all code that runs once per push crosses
the threshold of 250 calls during the measurement.

Each of four nodes of one cluster got its own threshold. Cells are CPU-seconds of the compilers + the event loop and HTTP.

| `Tier4InvocationThreshold` | 5 GB of 1 to 50 MB, after 1.7 GB | 8 GB of 1 MB, after 4 GB |
|---|---|---|
| 250, with `Tier4CompileThreshold=5000` | 4.7 + 3.2 | 5.5 + 10.6 |
| 1,000 | 3.8 + 3.3 | 5.2 + 11.5 |
| 2,500 | | 4.1 + 11.8 |
| 5,000, the default; **kept** (e4c7183) | 2.5 + 3.7 | 3.8 + 12.2 |

That saves about an eighth of a node's CPU time outside queries for large pushes, and nothing for 1 MB. Higher loop
thresholds than the defaults more than doubled the time of scans and merges. The trials at 4 KB and 64 KB were not repeated.

## The CPU time of a start

CPU-seconds until an empty node is ready, one run each on a busy machine. Only figures in one row are comparable.

| Change | Control | Changed | Kept |
|---|--:|--:|---|
| Compiler threads by the node's share of a local cluster's processors: 2 instead of 4 | 14.4 | 10.8 | Yes |
| Ten times the thresholds for code that loads and generates classes; compilers only | 4.7 | 3.4 | Yes |
| The JDK's ahead-of-time cache with method profiles; the machine had become busier | 9.2 | 10.4 | No |
| A class archive, against a start without any | 10.3, 9.8 | 6.4, 6.9 | Yes (9d11063) |

The incubating Vector API still disables the archived module graph, so the ahead-of-time cache links no classes. The class
archive is dumped by a child of the running node, from the classes that it has loaded. `-XX:+AutoCreateSharedArchive` would
need no code, but writes only at a clean exit, so a node that crashes would never have one.

## Short runs and cold nodes in 0.4.0

A run of 960 pushes of 1 MB [cost more than in 0.3.0](packs.md#short-runs-are-slower), and on 240 machines the compilers had a quarter of the
nodes' CPU time. These are CPU-seconds of such a run on 4 nodes and 3 coordinators, after 20 s of warm-up, with all merges. Both releases ran at
the same time, on 6 vCPUs each, twice. The host was noisy.

| Threads | 0.3.0 | 0.4.0 before this entry |
|---|--:|--:|
| Nodes: event loops, HTTP and log | 5.3, 7.9 | 5.5, 7.9 |
| Nodes: row path; merges | 2.8, 3.5; 1.8, 2.2 | 2.3, 2.9; 1.5, 2.6 |
| Nodes: C2; C1 | 2.3, 3.0; 0.7, 0.6 | 1.9, 3.2; 0.7, 0.6 |
| Coordinators: loops | 1.8, 3.0 | 2.3, 3.5 |
| Coordinators: C2 | 0.8, 1.1 | **3.6, 3.5** |
| All | 16.4, 22.3 | 18.6, 25.8 |

So most of the loss in these runs came from the coordinators' deep inlining. Their code for a commit reaches C2's threshold after a few thousand pushes, which is just
when the measurement starts. The row path is only a seventh of such a run. Two fifths are protocol code, system calls and wakeups, with a flat profile.

**Coordinators.** Five members of one group got different limits, and applied the same commits, of which 3,000 a second were offered for a minute. One of the first
two was probably the leader, which does more.

| `MaxInlineLevel`, `FreqInlineSize`, `InlineSmallCode` | C2, seconds | Event loop in the last 14 s |
|---|--:|--:|
| 15, 325, 2,500, with four times the thresholds | 8.1 | 4.3 |
| 4, 60, 400, as on nodes | 5.6 | 5.3 |
| 15, 60, 400 | 4.4 | 3.4 |
| **8, 100, 1,000; kept** | 6.1 | 3.1 |
| 15, 325, 2,500: the JVM's defaults, as before | 11.7 | 3.2 |

The higher thresholds were kept for a short time. They only postpone the compiler, and the loops of a short run then take half as long again.
The leader's highest rate was not measured again.

**Each other trial.** "From cold" is the first 2,500 pushes of a cluster on 4 vCPUs, twice, beside its control.

| Change | Result | Kept |
|---|---|---|
| C2's threads at nice 10, once the row path is compiled | A node of 2 vCPUs, in its first 8 s of 10 pushes of 10 MB and 120 queries a second, twice: push p50 403 and 354 ms became 78 and 88, and query p50 606 and 476 became 24 and 27. Query p99 fell only from 1.5 s to 1.1. From then on, no difference | Yes |
| Nice 5; nice 19 | Push p50 98 and 95; 91 and 92 | No |
| Tier 2, which does not profile, while C2 has any queue | From cold, the nodes' C2 took 10.8 s instead of 14.0, with equal event loops. In a run after a warm-up, no gain. By itself, it lengthened the row path's warm-up from 8 to 13 s | Yes |
| Loops optimized after 20 calls and 8,000 iterations; 8 times the thresholds for the Vector API's emulation | With the previous row, that warm-up took 7 s. Either one saved about 15% of its CPU time | Yes |
| A quarter of the thresholds for the packages of the row path instead | As fast when idle, but 4 of 12 warm-ups under load timed out | No |
| Three times the threshold for calls, on nodes | From cold, C2 9.1 s instead of 14.0, and event loops 28.5 instead of 25.6 | No |
| Later on-stack replacement; less inlining in C1 | From cold, within 5% | No |
| Fewer loop optimizations | From cold, C2 -15% and the row path +22% | No |
| `MaxInlineLevel=15` on two of four nodes | No difference | No |
| Pauses in the warm-up, to leave C2 the processors | It timed out: some kernels need 1,000 batches to reach their thresholds | No |
| An ahead-of-time cache, trained by the same workload, on two of four nodes | 4.8 and 4.7 CPU-seconds against 4.8. Its creation reports that the incubating module disables the archived module graph, and the counts of methods by tier show no replay of profiles | No |
| The same on the leader, which needs no such module | Profiles are replayed: C2 took 0.6 s, against 1.4 in another run, and the loop as long. That is 3% of a run, for a training run with each JDK and class path | No |

With the kept flags, the compiled row path is as fast as before in three simultaneous pairs, within their noise of 10 to 20%, and allocates as little, also with AVX2.

The warm-up of the row path takes 13 to 22 CPU-seconds on Ice Lake, half of them in C2. On a node that is saturated from its start, it can still reach its
timeout of 30 s, and C2 then keeps its priority. Attaching a profiler raised the CPU time of a short run from 25 to 42 s, so the tables above use the threads' counters.

**The loss remains.** With all kept flags, `cinder compare` gave these MB per CPU-second, with both releases at the same time on 8 vCPUs each:

| Batches | 0.3.0 | Now | Ratio | Ratio before |
|---|---|---|---|--:|
| CSV, 1 MB | 40, 58, 61 | 36, 51, 49 | 0.80 to 0.90 | 0.81 |
| JSON, 10 MB | 132, 145, 147 | 123, 137, 141 | 0.93 to 0.96 | 0.91 |
| CSV, 10 MB | 95, 108 | 104, 92 | 0.85, 1.09 | |

In two further pairs for 1 MB, the coordinators' C2 equalled that of 0.3.0. The remaining 1.1 and 3.3 s were the coordinators' loops (+0.9 s), the nodes' loops and log (+0.2, +1.1),
their compilers (+0.5, +0.8) and merges (+0.2, +0.6), less the row path (-0.8, -0.5). We did not find out which of the leader's changes costs more at a low rate.

**What stands in the way** of 12 times ClickHouse, or 6 ms for a push of 1 MB with all merges: the row path and the merge alone take 4 to 5.5 ms, and
the protocol 8 to 11.
