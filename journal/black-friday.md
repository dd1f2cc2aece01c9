# Black Friday on 240 machines

The [rehearsal](black-friday-rehearsal.md) left these questions, which need separate machines:

1. On 16 machines: how long do a node's threads wait for a processor, and does background work at a low priority delay the packets of the tunnel?
2. On many machines: do the fixes for merges, full scans, views and placement hold through the same faults?
3. On the final code: do all loads hold together for 15 minutes, and what saturates first when each is raised?

**All loads kept their rates for 15 minutes, and the file load committed in 561 s through every fault. Pushes and dashboards missed their latency targets by a factor of
2 to 6 without faults, and a rack's restart cost 13% of the queries.**

**Method.** One run of `cinder bench drive --views --choose-idle-nodes` on 26afb357. Later changes concern standbys, restores and a loop in the recovery of view deltas. Nodes had 2 vCPUs, a heap of 4 GB and 23 GB of disk, without TLS.
64 of them shared a machine with a client and its Kafka broker, which had three further vCPUs. Each host also ran the generator of the files on the node's vCPUs. The five coordinators had 4 vCPUs. The network is tunnelled through the
machines' own processors, and their speeds differ by up to a factor of 2. A day lasted 150 s, and was dropped after a scan of its totals, with `removal-delay-seconds=20`. So no query read a whole day's groups.
Latencies are p50 / p99 in ms, and those of pushes start at the client's last write.

## The final run

Each phase had 667 pushes a second (8.3 GB/s), 5,000 dashboard queries, 20 queries without a view, one full scan at a time, and 1 GB/s from 1,024 partitions. The pushes had 7.6 TB in all.

| Phase, and its start in s | Pushes | Top products, and the share answered | Receipts; a store's minute, p99 | Events | Node cores | Host busy: p50 / max |
|---|---|---|---|---|--:|---|
| Without faults, 30 | 125 / 519 | 97 / 623; 99.9% | 1,013; 986 | 320 / 956 | 177 | 61 / 77% |
| The file load starts, 130 | 154 / 580 | 138 / 2,044; 99.1% | 1,120; 1,160 | 366 / 922 | 206 | 68 / 79% |
| A paused and a killed node, 200 | 141 / 544 | 125 / 1,882; 98.7% | 883; 1,024 | 348 / 711 | 201 | 68 / 81% |
| The leader is killed, 240 | 117 / 571 | 88 / 867; 98.5% | 922; 1,377 | 282 / 963 | 204 | 68 / 83% |
| A rack is cut off for 30 s, 270 | 128 / 707 | 95 / 2,718; 96.4% | 1,350; 1,276 | 282 / 3,410 | 198 | 67 / 80% |
| Three nodes lose power, 330 | 128 / 674 | 89 / 1,167; 99.7% | 1,076; 1,125 | 293 / 4,790 | 193 | 68 / 80% |
| They lose their disks, 360 | 110 / 531 | 68 / 936; 99.8% | 763; 794 | 261 / 1,018 | 193 | 66 / 82% |
| A rack's 20 nodes restart at once, 390 | 139 / 877 | 109 / 3,958; 87.4% | 1,723; 2,115 | 301 / 6,377 | 217 | 72 / 84% |
| The file load ends, 440 | 110 / 613 | 68 / 771; 99.8% | 783; 923 | 267 / 1,687 | 174 | 61 / 73% |
| Without faults again, 730 to 930 | 95 / 545 | 53 / 365; 99.99% | 534; 622 | 244 / 1,074 | 153 | 55 / 67% |

With the upload and the retries, push p99 was 1.1 to 3.1 s, and the slowest push took 50 s. Of the 3,320 pushes around the leader's failure, one took over 1.5 s, namely 1.75. A full scan took 1.4 to 7.5 s at the median.
All 4,526,714 answers were exact. So were the totals of each day, of the files, of the event log, and of each replica of the last day.

### Where the time went

| | Limit, and how it is counted | Half | 90% | Last, or the slowest 1% |
|---|---|--:|--:|--:|
| A push, ms | About 12: the last chunk, two round trips and a sync | 116 | | 605 |
| A dashboard query in the last phase, ms | About 8: three round trips and 2 ms of CPU | 53 | | 365 |
| The file load's splits, s | About 65: an estimated 10,000 CPU-seconds on the 150 idle vCPUs. It is paced to a quarter of them. | 234 | 402 | 451 |
| Its tablets, s from the start | | 480 | 482 | 534; the commit came at 561 |

Without faults, the median push spent 84 ms on the server: 48 in writing and 29 in the commit. The rest is mostly the client's send buffer, which holds up to 4 MB after its last write.
The median host was 61% busy, of which the node had 37 points, and lost another 8% to other tenants; the worst lost 48%. Disks kept it waiting for under 1% of the time. Nodes sent 14 GB/s and wrote 5 GB/s.

| Cores | Parsing and deltas | Main event loops | Optimizing compiler | Adding deltas | Short scans | Loops of queries | HTTP | Full scans |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| First phase | 28.5 | 27.3 | 17.7 | 14.2 | 12.9 | 12.6 | 10.8 | 10.6 |
| Last phase | 28.3 | 24.1 | Under 7.6 | 14.8 | 8.9 | 9.4 | 8.5 | 20.9 |

**Why the last were last.** Of the slowest 1% of the pushes, 81% ran on nodes whose tunnel shared their two vCPUs, which are 73% of the nodes, and 36% had over 16 MB. No node had more than 2% of them.
On 16 machines, a node's threads waited twice as long for a processor as they ran, although 0.7 vCPUs were idle on average: the work comes in bursts. The file load's last tablet came 52 s after the 90%, and was not traced.
Four of its 12,000 splits were repeated.

**What stands in the way.** At this load, two vCPUs carry bursts of parsing, the tunnel and the queries at once. With the pushes at a tenth, 20,000 queries a second took 31 / 109. The leader's process used 1.2 of its four vCPUs, and its host was 65% busy.
After the rack's restart, scans of views took 17 cores and background work 12, probably to rebuild buffers on cold nodes. [Pushes](slowest-requests.md) and [queries](view-queries-under-faults.md) have their own analyses.

## Saturation

The same cluster then took one load at a time, for 10 to 20 s at each rate, beside 67 large pushes a second where it was not pushes. The answers of these short runs were not compared with their batches.

| Load | Offered | Result | What saturated |
|---|---|---|---|
| Large pushes with views | 8.1, 12.4, 16.9, 24.6 GB/s | 78 / 362; 93 / 587; 156 / 1,025; 596 / 2,931 | The nodes' hosts, at 75% busy and 18% stolen. All committed, with p99 16 s including the upload. |
| Pushes of 64 KB without views | 20,000; 40,000 a second | 96 / 212; 284 / 639, with 1.1 million refused attempts | Probably the leader, whose host was 75% busy and lost up to 33%. At 20,000, p99 with the client's own delay was 1,108. |
| Dashboard queries | 9,800; 19,700; 39,400 a second | 25 / 1,306; 31 / 109; 34 / 175 | Nothing. The first phase had a stall of the commits, which was not traced. |
| | 70,000; 110,000 a second | 80% and 37% of the top products answered, at 167 / 3,214 and 2,013 / 9,224 | Hosts of nodes and clients. **The answered rate fell by a quarter beyond saturation.** |
| Events | 2, 4, 8, 14 GB/s | 203 / 808; 202 / 551; 204 / 2,421; 312 / 4,439, from the broker's acknowledgement | The producers and brokers, whose own p99 was 3.6 s at 4 GB/s and 37 s at 14. |

## Earlier runs

**Thread priorities** (16 machines, b8bda96f) were changed in the running processes, in three alternations of 22 s. Priorities are not what makes a query slow, and the tunnel hardly waited.

| | Top products: p50; p99 | Pushes: p50; p99 |
|---|---|---|
| Unchanged | 33 to 37; 227 to 391 | 73 to 82; 416 to 704 |
| Queries above parsing | 31 to 40; 188 to 356 | 66 to 90; 390 to 586 |
| Time slices of 0.3 ms for loops, and of 5 ms for parsing | 30 to 40; 264 to 618 | 69 to 87; 473 to 693 |
| Also `SCHED_BATCH` for parsing and scans | 27 to 32; 251 to 496 | 77 to 88; 551 to 597 |

**120 machines with half the load** (7a3e581e) ran the same phases for 15 minutes, without `--choose-idle-nodes`. Pushes took 113 / 768 without faults, and at most 179 / 988. Top products took 55 / 553, and at most 148 / 1,481.
At least 99.7% were answered in each phase. 1.5 TB of files committed in 465 s, and all 2,290,376 answers were exact. One client ran out of native memory for its batches, so the final run gave each 9 GB.
The same machines then measured the [choice of an idle node](slowest-requests.md) and a [standby](standby.md). Twice, a source that had just started, with a standby and the full load at once, refused 12 to 18% of its queries for 70 s.
A warm one refused 0.01%. No run separates the cold start from the standby.
