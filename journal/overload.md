# Overload under blind retries

All runs are `bench --scenario reconnect-burst`: 480 gateways with 6 GB over 30 partitions, against 3 coordinators and
6 nodes of 2 GB on 8 cores of a 32-core virtual machine. Clients had other cores. Unless stated, a second cluster ran on
8 further cores. Pairs are burst / control.

## Problem

Release 0.1.0 committed 0.4 GB, and then nothing for the 50 s that we waited. Each node had all its pushes started, and
its 540 MB of load memory full. Of the servers' CPU time, 35% went to the collector, 25% to event loops, and 10 to 20% to
parsing. Over 600 attempts failed with `NO_QUORUM`, and 37 with a truncated body.

So our guess, that truncated uploads waste the work, was wrong. Bodies arrived whole. The memory budget admitted more
segments than the replicas could store within the timeout of a prepare, and stopped the merging of tiny segments when it
was full. A limit that protects the heap is far too large to protect latency.

## Admit few, or queue on disk

**Admission** bounds the work in progress by a few chunks per processor. Other pushes wait unread in their sockets, for
longer than clients do, because a refused client uploads its body again.

The **disk queue** adds to that: it stores each waiting body, and registers its fingerprint on the node to which the label
hashes. A retry with that fingerprint only hashes, and waits for the commit. It is 98cb505, removed in ee1a44b.

| Three alternating runs | MB/s | Wasted CPU | Live push p99, ms | Query p99, ms | Second user's share |
|---|---|---|---|---|---|
| Admission (chosen) | 492 / 592, 548 / 541, 499 / 531 | 0.25, 0.07, 0.18 | 654, 927, 787 | 560, 552, 629 | 0.37, 0.52, 0.50 |
| Disk queue | 488 / 641, 440 / 560, 465 / 550 | 0.31, 0.30, 0.24 | 1,181, 1,678, 1,351 | 1,345, 1,400, 1,307 | 0.24, 0.26, 0.30 |
| Controls | | | 101 to 174 | 105 to 146 | |

A socket is already a queue that costs the server almost nothing. The disk queue receives, writes and reads everything
at the busiest moment. It might win where each upload needs most of its client's timeout, which we did not measure.

## Steps

| State, one run each | MB/s | Live push p99, ms |
|---|---|---|
| Admission alone, with one tablet per bucket | 130 / 344 | 20,471 |
| With shared tablets, and the throttle on replicas | 292 / 618 | 5,594 |
| The same with a quarter of the capacity | 491 / 637 | 1,615 |
| Full capacity, with compaction that merges each row once | 603 / 617 | 965 |

In the second row, compaction took about three times the control's CPU time. Shared tablets and the throttle were not
measured separately.

## What failed

- *A quarter of the share for a backlog.* The comparison above has it. It gained nothing that one run can show, and in
  `LoadAdmissionTest` it halved the shares of large loads and of a second user.
- *One chunk of backlog per node.* Live p99 was 252 / 89 ms, at 469 / 525 MB/s. But one table without a majority would
  then block the backlog of all others, and a node with its own processors would be mostly idle.
- *Normal priority for backlog threads.* We suspected that preempted threads delay safepoints. The longest time to reach
  one was 50 to 110 ms with either priority.
- *Three clusters on one disk.* Live latency grew to seconds in all three, whatever their settings, so the disk was
  probably saturated. A backlog now shrinks its window at a write time of 250 ms, and other flows at 1 s. It also gets a
  quarter of the workspaces instead of half. All figures here precede these two changes.

## The throttle on replicas

Pacing by each loader ([earlier](prepare-pacing.md)) admits a rate that grows with their number. A replica sees all of
them, so it now withholds confirmations while its unmerged and confirmed segments reach 135. In
`CompactionBacklogThrottleTest`, 50 to 2,400 clients never exceed that count, and load at over 90% of the compaction rate.

## Further variants

Single runs at 5467045: 6 nodes of 2 GB on 8 vCPUs, clients on 8 others, 30 partitions. A fault test shared the disk during the first two. Controls are in parentheses.

| Variant | MB/s | CPU beyond the control's | Live push p99 ms | Query p99 ms |
|---|--:|--:|--:|--:|
| 480 gateways | 532 (635) | 26% | 863 (146) | 654 (123) |
| 2,000 gateways, with batches of a quarter the size | 473 (390) | 24% | 3,043 (58) | 2,545 (62) |
| 480 gateways, a tenth of them slow | 718 (748) | 14% | 544 (116) | 526 (157) |
| 480 gateways, all processes killed (b982e40; the restarted servers shared the clients' cores, and a fault test the disk) | 493 (451) | -7% | 1,600 (259) | 2,823 (233) |

Every batch loaded once, no query failed, and no live push was retried. [burst-latency.md](burst-latency.md) continues with the latency.
