# Live latency during a reconnect burst

## Problem

After [admission](overload.md) had ended the collapse, live pushes still took up to 5.7 s. A temporary patch stamped each
request at 11 points in the client and the servers. We aligned that with the safepoint logs, each thread's run queue time
and the kernel's TCP counters. Two clusters of 6 nodes ran at once, each on 8 of 32 vCPUs, with clients on 8 others.

| Phase of a live push: p90 / longest, ms | Control | 480 gateways | 2,000, with batches of a quarter the size |
|---|---|---|---|
| Until the server has read the headers | 4 / 51 | 54 / 479 | 74 / 767 |
| Authentication, and the handoff to the event loop | 3 / 18 | 23 / 71 | 33 / 220 |
| Admission | 1 / 7 | 12 / 58 | 1,266 / 3,663 |
| Begin, and the wait for a worker | 9 / 34 | 39 / 463 | 439 / 1,007 |
| Prepare | 20 / 30 | 622 / 1,580 | 495 / 1,478 |
| Commit | 18 / 84 | 84 / 346 | 232 / 785 |

- **Too much was admitted.** Each of four flows per node had a window of up to eight chunks. On average 40 threads were
  runnable on 8 cores, against 16 in the control. An event loop waited 1.7 ms per wakeup instead of 0.36, and a collection took
  59 ms instead of 17. Nice values do not help between processes: Linux schedules each session or container as a group.
- **A late replica made itself later.** A prepare that arrives after its publish is bound at once, so its parts were no
  longer pending and looked incomplete. The replica then asked both peers for each of 30 tablets. Load workers ran 12,604
  tasks in that burst, and 200 to 1,700 in later ones.
- **The number of connections was a wrong guess.** With smaller batches, 760 of the 2,000 are in the size class of the live
  pushes, which waited behind them in order. The accept queue never overflowed, and the client's pauses were 20 ms.

## Trials

All backlogs of a node now share the grants for the chunks that their workers can take. Writes keep a window per flow, so a
table without a majority blocks no other. A pacer holds the workers' run queue time near a multiple of their CPU time.

The settings changed between single bursts on one running cluster, so most had warmer code than the scenario gives them.
All include the fix for late replicas and a queue that serves both ends; neither was measured by itself.

| 480 gateways | MB/s | Live push p99, ms | Query p99, ms |
|---|---|---|---|
| Controls | 836, 853, 740 | 129, 102, 82 | 163, 157, 172 |
| No limit on grants, no pacing | 854 | 401 | 391 |
| Two chunks, no pacing | 761 | 466 | 730 |
| One chunk, no pacing | 1,042 | 409 | 230 |
| Two chunks, wait ratio 2 | 869 | 257 | 231 |
| Two chunks, wait ratio 1; TCP memory ran out in both | 542, 528 | 325, 254 | 334, 360 |
| Two chunks, wait ratio 0.5 | 687 | 240 | 228 |
| One chunk, wait ratio 1 | 778 | 134 | 160 |

So pacing trades a quarter of the possible throughput for a third of the latency, and applies only while the node has other
requests. We chose a ratio of 1.25, and two chunks per allowed processor.

| 2,000 gateways, quarter size, two chunks | Live push p90 / p99, ms | Query p90 / p99, ms |
|---|---|---|
| No limits, no pacing | 810 / 1,634 | 1,148 / 1,841 |
| Wait ratio 1 | 590 / 1,140 | 624 / 1,294 |
| Also one chunk for a flow of small loads (chosen) | 298 / 1,025, 81 / 689 | 366 / 605, 122 / 329 |

What remains there is the first second or two, while the 760 small batches arrive. Nothing distinguishes a live push from
them: it has the same user, table and size.

## What failed

- *Less read-ahead, and a smaller window at a write time of 60 ms.* Together, at ratios of 2 and 0.5: 872 and 551 MB/s, with
  a p99 of 283 and 159 ms. That is within the noise. In `LoadAdmissionTest`, 100 ms cut a second user's share to a tenth.
- *A fixed chunk for small loads.* When replicas are the bottleneck, a backlog then takes most of them. Small loads now get
  as much as the backlog is writing.
- *A limit that grows whenever the run queue is short.* While uploads stalled, nothing held it down, and latency then
  peaked when they resumed. It now stays within twice the use.
- *Two clusters and their clients on one kernel.* Their socket buffers reached `tcp_mem` at 4 GB. Packets were dropped,
  and uploads stalled for seconds. Two of the bursts with less read-ahead had a p99 of 1.3 and 1.4 s; we did not establish why.

## Result

[The figures](benchmarks-of-earlier-releases.md#overload) come from two clusters at once, with the tracing patch and `tcp_mem` raised to
12 GB, because the gateways' send buffers share the kernel. The runs with slow uploads and faults used tmpfs.

- In the first run with 480 gateways, p99 is the slowest of 81 pushes. It arrived 0.16 s into the burst, and waited 380 ms until its headers
  and body were read. The next took 149 ms, and p90 was 94. The HTTP threads' first 0.3 s have not been profiled.
- With 2,000 gateways, the burst cost 72 CPU-seconds more than the control. The compiler took 20 of them, because the burst
  runs first. Copies and merges took 18, mostly in the kernel. A slower drain also meets more queries, which took 8.
- With one partition every query scans the whole table, and the backlog yields to that: queries took 21 CPU-seconds against 12.
- A higher wait ratio would probably meet the throughput target, and miss that for latency by more.
