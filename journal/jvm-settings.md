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
