# The CPU time of a 64 KB push

## Problem

Twice DuckDB's MB per CPU-second allows 3.2 ms per push of 64 KB of CSV, and 2.5 ms for JSON, in all seven JVMs. After
[push-overhead.md](push-overhead.md), a push took 6.3 ms. **The target is missed: it now takes 5.0 to 6.2 ms.**

## Where the time goes

CPU ms per push in `cinder compare --workloads csv-64kb --clients 8`, from each thread's scheduler statistics. The runs
had 8 of 32 vCPUs while other tests used the rest, so the difference between the last two columns is mostly the host's.
In the last one, three nodes had trial flags.

| Threads | Before | After | After, again |
|---|--:|--:|--:|
| Node event loops | 1.45 | 1.62 | 1.20 |
| JIT compilers | 1.52 | 1.07 | 0.98 |
| Compaction and checkpoints | 0.90 | 1.07 | 0.92 |
| Coordinator event loops | 0.88 | 0.83 | 0.65 |
| Parsing and encoding | 0.59 | 0.64 | 0.57 |
| HTTP | 0.33 | 0.36 | 0.27 |
| Segment log | 0.23 | 0.27 | 0.19 |
| All | 6.30 | 6.15 | 5.02 |
| Of that, in the kernel | 0.99 | 1.25 | 0.84 |
| Of that, after the last push | 1.12 | 0.78 | 0.82 |
| Context switches | 23.5 | 18.3 | 18.0 |

In the best run, the kernel, the compilers and the row path take 2.4 ms before any protocol code or merge. The profile of
the rest is flat. A push becomes 32 segments of 20 rows, which are 448 column chunks to encode and decode, and 96 copies
to send, log, bind and replace. The next thing to try is one segment per node instead of one per tablet, which changes
reads, repair and compaction. That was not built.

## Sharing entries

Entries were at most 10 ms apart. When a push took longer than that, eight clients stayed in several groups. A commit
now also waits up to 10 ms for the pushes that started in the last 100 ms, so the groups join and stay together.

One pair of runs used a contended machine, where a push took about 25 ms. To match that speed, the second run doubled this
delay and that of the segment log. It also ended the pause after a body's last byte, and had other compiler flags.

| CPU ms per push (context switches) | Before | After |
|---|---|---|
| Coordinator event loops | 2.22 (6.9) | 1.13 (4.2) |
| Segment log | 0.68 (5.4) | 0.36 (2.7) |
| Node event loops | 3.06 (11.3) | 2.47 (9.5) |
| HTTP | 0.64 (3.3) | 0.49 (2.0) |
| Push p50, ms | 28.2 | 24.8 |

We wrongly expected the same gain on the faster machine. There, a 64 KB push takes under 10 ms, so the clients were already
nearly one group, and doubled delays gained nothing. At 67 pushes and 100 queries a second, push p99 was 25 ms afterwards.

Three alternating runs of 4410ea6 and its parent, with eight clients on 8 quiet vCPUs, isolate the change:

| Batch | MB per CPU-second, before | After | Push p50 ms, before | After |
|---|---|---|---|---|
| 64 KB | 10.4, 9.4, 9.9 | 11.2, 9.3, 11.5 | 11, 13, 13 | 11, 14, 10 |
| 1 MB | 62, 53, 60 | 64, 57, 68 | 23, 27, 25 | 27, 29, 26 |

## JVM flags

Equal runs differed by up to 50%. So each node of one cluster got its own flags, through
`--jvm-option=-XX:VMOptionsFile=DIRECTORY/{name}`. Equal nodes usually agree within about 3% on their event loops, and within
about 20% on their compilers.

| Flags | Effect | Kept |
|---|---|---|
| No traps and no type speculation, on coordinators | 0 instead of 37 recompilations; C2 took 0.15 instead of 0.32 ms | Yes |
| The same on nodes | C2 -63% at 64 KB. At 1 MB, the row path +45% and scans +20%; a vector kernel allocated | No |
| No traps only, on nodes | C2 -55% at 64 KB. At 1 MB, the row path +17% | No |
| Compact object headers; no leak detection or JFR events in Netty | A node's total -3% at 1 MB, and unchanged at 64 KB | Yes |
| 20 times the compile thresholds for metrics code | A node's C2 took 0.20 instead of 0.25 ms | No (9992d13): it only postpones one-time work |
| Inlining to depth 8, of larger methods | The row path -8% and the event loop -5% at most, but C2 +90% at 1 MB | No |
| Depth 9 only | -8% in one run, +3% in the next | No |
| Depth 2, of smaller methods | C2 -22%, the row path +21% | No |
| Half or twice the thresholds, or thresholds independent of the queue | Within the noise | No |
| No customization of method handles | Within the noise | No |
| Serial collector with a young generation of 16 MB | Its pauses cost what the event loop gained | No |
| Huge pages for the metaspace and the C heap | None | No |

What C2 still compiles after the warm-up is mostly about 30 invalidated methods per node. The first GET, table or workspace
after thousands of equal pushes takes a new branch. Scrapes also invalidated `TimSort`, 15% of C2's time in one profile,
because compaction had used it with only one comparator. Compaction now sorts primitive keys.

## Other trials

| Change | Result | Kept |
|---|---|---|
| Loops instead of the stream pipelines of a push | Streams had 5% of the profile: 10 to 25 microseconds each, with cold caches. Not timed alone | Yes |
| The event loop sleeps 1 ms after each iteration, to share wake-ups | 0.691 against 0.688 ms | No |
| The second replica merges from 84 segments instead of 76, to repeat fewer merges | Each row was merged 2.12 instead of 2.15 times, with 24 clients | No |
