# The fixed cost and the tail latency of a push

## Problem

A 64 KB push cost almost as much CPU time as one of 1 MB. The goal for everything but parsing and compaction was 2.5 ms
per push with eight clients. **It is missed: about 4 ms remain when warm.**

All figures are single runs on a shared virtual machine with other work running; equal builds differed by about 20%.
The counts of context switches are more reliable than the times. Unless stated, servers and client shared 4 vCPUs.

## Floor

The profile is flat, and the cost follows the wake-ups: 51 context switches per push, for about 100 microseconds each.
With 200 clients and 4 KB, where pushes share them, the changed code needs 4.1 switches and 0.69 ms. Our explanation is
that each wake-up starts with cold caches; the machine has no hardware counters to confirm it.

## Protocol

CPU ms per 64 KB push with eight clients, after about 8,000 pushes. Context switches are in parentheses. Each row adds
to the one before; changes in one row were not measured separately.

| Change | Node loops | Coordinator loops | Segment log | All fixed cost | Pushes a second |
|---|---|---|---|---|---|
| Start | 1.99 (13.7) | 1.76 (12.2) | 0.57 (11.3) | 6.51 | 260 |
| Generated record accessors; delayed commit notifications | 1.76 (13.0) | 1.47 (10.1) | 0.53 (10.7) | 5.36 | 316 |
| Deferred begin; entries up to 10 ms apart instead of 5 | 1.65 (11.7) | 0.98 (6.0) | 0.51 (9.2) | 4.82 | 353 |
| Overlapping prepares wait to share a sync | 2.02 (12.1) | 1.19 (6.1) | 0.39 (4.5) | 5.29 | 299 |
| Buffered store writes; cached options and encoders; lists per tablet | 1.59 (11.9) | 0.88 (6.0) | 0.32 (4.4) | 4.22 | 347 |

In the fourth run, unchanged threads were also a fifth slower. Socket reads of 256 KiB were not measured alone.

**Codec.** The profile showed the composed method handles as chains of separate calls, with allocation through the
runtime. Plain bytecode is fast in every compiler tier.

**Begin.** Three other designs were rejected without being built:

- Loaders own ranges of IDs and skip the request. A duplicate would be parsed and stored before it is recognized, and a
  stale schema would force a replay of the body.
- The leader predicts the next ID. If its append fails, another transaction gets an ID under which segments are stored.
- The leader queues the begin. A failover loses it, so the commit must carry it anyway.

## The compiler

The benchmark changes tables after its warm-up. Branches that had never run then invalidated about 120 compiled methods
per node, and compiling them again was the largest single cost. CPU ms per push, over 960 pushes of 1 MB:

| Flags | Compilers | Load threads | Kept |
|---|---|---|---|
| Control | 5.19 | 3.00 | |
| No speculative traps | 3.34 | 3.36 | No |
| Inlining to depth 4, of smaller methods | 2.50 | 2.72 | Yes |
| That, to depth 2 | 2.96 | 3.41 | No |
| Depth 4 and no traps | 2.11 | 3.64 | No: the row path loses what the compiler gains |
| Depth 4, with thresholds independent of the queue | 2.59 | 3.02 | No |
| That, with a quarter of the thresholds | 2.70 | 3.18 | No |

With JSON, AVX2 and 20 queries a second, depth 4 took the compilers from 5.65 to 4.14 ms, the load threads from 2.65 to
2.70, and the query threads from 0.63 to 0.69.

All these runs have lower thresholds than before: compiled code reported its count only every 1,024 calls, which
overrode the earlier threshold of 600. In one pair of runs, which also differed in heap flags, the nodes' compilers took
2.3 instead of 3.3 ms after 5,000 pushes.

An ahead-of-time cache was tried only on `--version`. With the incubating Vector API, the JVM refuses to archive the
module graph, which linked classes need. A cache would also need a training cluster in each build, so we stopped there.

## Tail latency

On 8 vCPUs at 67 pushes and 100 queries a second, young collections took up to 220 ms with little live data. Touching
the heap at start, with earlier promotion, took push p99 from 59 to 38 ms and query p99 from 76 to 43 ms. It costs about
3 CPU-seconds per node start, and makes the initial heap resident. A mistake: the JVM then also touches pages whenever it
grows the heap, within a pause. A lower `GCTimeRatio` removes the growth for the sake of collection time.

Push p99 in ms on the healthy nodes, in `kill-node` at the same rates:

| Settings | Healthy | Node down | From the restart until caught up | Catch-up, s | Failed queries |
|---|---|---|---|---|---|
| Touched heap, two runs | 56, 168 | 61, 72 | 4,226, 3,438 | 33, 35 | 138, 169 |
| And `GCTimeRatio=1`, with scans and compaction at nice 5 | 34 | 41 | 1,557 | 17 | 3 |
| The same at nice 10 | 41 | 44 | 358 | 7 | 0 |

**The restart misses its target of 100 ms.** The starting JVM takes over two of the shared cores, queries on the grown
table take about two, and repair and merges then saturate the machine. The last run was the shortest, so its table stayed
smaller. Nice 5 was kept because 10 would rank queries with file loads; that cost was not measured. A cluster that starts
cold under this load still has latencies of seconds for its first 5 to 12 s.
