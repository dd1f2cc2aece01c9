# Tail latency under node faults and file loads

## Problem

Push and query p99 should stay within 1.5 times the healthy figure plus 20 ms, at 60% of the capacity. A paused node
tripled the selective query's p99, a file load raised push p99 from 54 to 978 ms, and a restart took 11.6 s.

Each run had four nodes with 2 GiB, three coordinators and the client on 10 vCPUs, about 1,000 pushes of 64 KB and 100
queries a second. Three runs shared a virtual machine with 32 vCPUs, whose speed varied by 25% between starts. Each
figure is one run, with that of its control in parentheses.

## The measurement

- The time before a fault is no baseline, because the queried table triples afterwards. A control repeats the traffic.
- With a random mix of queries, p99 depends on whether the slowest kind exceeds its 1%. The mix is now periodic.
- Runs that shared one disk had stalls of up to 2 s, also in healthy phases, about when another run wrote or deleted
  gigabytes. Later fault runs therefore kept their data on tmpfs, and only file loads used the disk. The first two rows
  below are from the shared disk.
- A spike of 200 ms followed a resume. The guess was the coordinator's page of missed events. The likely cause was the
  benchmark, whose reads of each replica began with three large aggregates at once. Those now come last in the period,
  but one of three later runs still had a push of 300 ms.

## Stalled nodes

| Selective query p99 during the fault, ms | Paused | Slow |
|---|---|---|
| A suspicion expires after 2 s, and scans test the node | 78 (25) | |
| The same, with fixed heaps | 67 to 70 ms in every other second | 62 (29) |
| Probes renew the suspicion | 31 (26) | |
| Late prepares also raise it | | 30 (65) |

Exponential backoff was not built: three tests in 10 s still delay 1.3% of the scans. When a node is avoided, only its own
tablets now move to replicas with cold caches. That gain was not measured by itself.

## Collection pauses

| Change | Effect | Kept |
|---|---|---|
| Fixed heaps in local clusters | Removes the [pauses of 400 to 700 ms](slow-node-recovery.md#the-pause-again) for growth; no run here grew its heap | Yes |
| No class unloading, and a first metaspace collection at 256 MB | Remark pauses from 44-86 ms to 1-4 ms, once 13 | Yes |
| ZGC, in `slow-node` | Push p99 32 and 34 ms against 35 and 33; 1,798 pushes a second against 1,999 | No |

An earlier trial without class unloading had failed by full collections, because the metaspace threshold was still at
its default. The SQL tests define no class per query. Young pauses take 6 ms at the median. Mixed collections still
reach 50 to 110 ms with two collector threads on busy cores. Caches outside the heap were not tried.

## File loads

| Change, added to those above it | MB per CPU-second alone | MB/s beside pushes | Push p99, ms | Query p99, ms |
|---|--:|--:|---|---|
| None | 70 | 273 | 978 (54) | 229 (67) |
| One merge pass, from only a tablet's own splits | 96 | 290 | 2,082 (33), with a disk stall | 187 (36) |
| Pauses, down to 0.2 processors per node | 98 | 111 | 136 (56) | 95 (52) |
| No class unloading, on a slower machine | 83 | 104 | 102 (49) | 109 (60) |
| Down to 0.1, and fewer tasks at once; 1 GB instead of 2 | 71 | 60 | 86 (51) | 81 (70) |

The target needs 28 MB/s on four nodes. [Earlier pauses](file-load-interference.md) were proportional to the time in the
run queue, and had to keep half of the speed. The limit now falls until that time is below 15% of the CPU time. The
machine's CPU load was rejected as the signal, because it ignores affinity masks.

Paused tasks hold their buffers. With four per node, young pauses reached 40 to 115 ms during the merges, so a node now
offers only the slots that its limit keeps busy. The cost of pacing: a load that starts within a second of any query or
push needs about 3 s to reach full speed.

## Restart

| Change, added to those above it | Seconds until ready |
|---|---|
| None: 5.8 s until the warm-up, mostly to touch the heap; 3.7 s of warm-up; 1.8 s for the services | 11.6 |
| The heap is prefaulted afterwards, and the warm-up runs beside the recovery; with a profiler | 7.1 |
| JSON kernels joined the warm-up; on a slower machine | 11.4 |
| Scalar kernels serve until the vector ones are compiled; the same machine | 7.6 |

On four idle cores, the second row took 3.2 and 4.4 s. A class archive (3.6 s) showed no gain, nor did higher compile
thresholds for the JDK's class generators in one run under load. A start costs 10 to 15 CPU-seconds, half of them in the optimizing compiler, and these
machines take up to 5 ms to provide a MiB of memory. In a local cluster, the other nodes lose that time.

## A baseline in the same run

The control ran later and on another table, so it could not show what one client sees. Since d8563ce, limits come from the
10 s before the fault. The warm-up and the capacity test fill the same table, so it grows by about 40% until the end
instead of tripling. That growth counts against the fault, and the table is several times as large as before.

Exactly 1% of the queries are the slowest kind, so one more of them in a window changed its p99 severalfold. Windows now
hold whole periods of the mix. A ring of smaller tables would keep the size constant, but makes each query cheaper.

## Shadow scans

A resumed node answers probes long before it has repaired its replicas, and a restarted one got a growing share of real
scans. Each such scan waited for a hedge. Since 64a7fa5, such a node gets only copies of its scans, one at a time, until
three have kept up. In `ScanRoutingTest`, only the first of 11 queries waits for a slow node. On real processes the gain
was not measured by itself, and one of four resumes still missed.

## The restart under load

**Both targets are missed on shared cores.** At 1,420 pushes a second, the machine was about 70% busy with one node down.
The restart saturated it, and the open loop never let the queues drain: [p99 reached 5 to 18 s](benchmarks-of-earlier-releases.md#tail-latency).
At 510 a second on a slower machine, only the selective query missed, with 140 ms against 134. Three new clusters then
ran side by side, at 1,430 to 1,570 a second and without a failed request:

| Variant | Listed as alive, s | Push p99, ms (healthy) | Query p99, ms |
|---|--:|---|---|
| The earlier compiler and refinement threads, and thresholds | 8.8 | 868 (46) | 3,359 (86) |
| [Today's](jvm-settings.md#the-cpu-time-of-a-start) | 7.1 | 217 (40) | 628 (74) |
| Today's, without the benchmark's reads of each replica | 5.0 | 145 (97) | 624 (131) |

The restarted node takes 2.2 to 3.3 cores: about 0.7 to compile, 0.6 to prefault its heap, and up to 1.4 for background
storage work. Pacing the last two like a file load is the next thing to try. Its ports open after 3.3 s; the benchmark also
waits for the cluster status, which is up to 2 s old.

## The day

All runs had 120 small nodes on tmpfs, 30,000 replicas, and about two minutes of faults. The first is of an earlier build.

| Pushes and queries a second | vCPUs, busy | Queries over 2 s | Failed | Push p99, ms |
|---|---|--:|--:|--:|
| 34 pushes | 22, 95% | 5.4% | 0 | 5,500 |
| 34 and 10 | 24, beside another test | 1.4% | 0 | 2,732 |
| 67 and 20, with the changes below | 32, 78% | 0 of 2,458 | 0 | 657 |
| 34 and 10, with them, on another machine | 32, 66% | **3 of 1,114** | 0 | 1,227 |

A log of each request put the slow queries of the second run in its first 5 s of traffic. There the file load and the verifier reach cold code in
120 JVMs at once, which alone gives latencies of a second, and the first fault pauses the leader. The query nodes also had
one carrier thread for all statements. They now have four, and the small nodes' class archive covers file loads. Neither
change was measured by itself. The last run misses the target, again within 4 s of the first fault. Twenty minutes on 240 nodes
were not repeated.

**Pausing large aggregates failed.** A scan whose results exceed its buffer starts again, four tablets at a time. In 64a7fa5
and 18e4856, aggregates paused their requests instead. That avoided every repetition in the simulation, but on real
processes only 59 of 96 on 8 nodes, and none on 120, where the query took 2.6 to 3.2 s against 0.9 to 2.9. It also held
more memory. 72c1907 removes it.

## The question for separate machines

Does a restart meet its targets when the other nodes do not pay for its compilation? Does live latency stay within its
limit in a reconnect burst whose gateways have their own cores? One machine can answer neither, and has no partitions or
power loss. Six nodes are the fewest with two disjoint replica sets, as in the burst on shared cores.

The first run used d8563ce plus the changes for large nodes, with heaps of 8 GB. Each round had a new table,
and its own first seconds set its limits. The capacity is that of 75 clients, and 60% of it kept the nodes 35 to 65% busy.

- **The restart** is no longer the problem: 35 of 36 windows met their limit, and no request failed. The miss, by 2 ms, was in the
  first restart.
- **The burst** is worse than on shared cores: 80% of the control's throughput, 26% wasted CPU, and a share of 0.17 for the
  second user. No node passed 85% of its CPU, and no collection took 80 ms. Gateways and live clients shared one machine's
  network tunnel, so queues there may contribute. That was not separated.
- **The history** had 7,193 commits and 7,631 reads, and no violation. It covered a node that was cut off, its power loss, two
  splits with a coordinator in the minority, a one-way split, and the power loss of all servers. After that last one, the nodes
  were ready in 15 s, which included a second election while the coordinators prefaulted their heaps.
- Latency during the partition and the power loss is unmeasured, because the script named its table `partition`, a reserved word.

### The second run

It asked whether [pacing the backlog](burst-latency.md) also helps on separate machines, and what a partition and a power loss
cost. It used baf3d10c with the same script and sizes, on other virtual machines, so differences in speed are not the code's alone.
[The manual](benchmarks-of-earlier-releases.md#separate-machines) has each round.

| Measure; the burst's controls are in parentheses | First run | Second run | Target |
|---|---|---|---|
| Pushes a second, at 60% of the capacity | 1,033 | 1,368 | |
| Push p99 before; during a pause or kill, ms | 53 to 84; 54 to 78 | 42 to 51; 43 to 58 | 1.5x + 20 |
| Query p99 before; during a pause or kill, ms | 57 to 92; 77 to 101 | 51 to 64; 66 to 83 | 1.5x + 20 |
| A killed node is ready, s | 4.8, 2.9, 2.7 | 2.3, 2.9, 3.0 | 5 |
| All nodes are ready after the power loss of all servers, s | 15 | 10 | |
| Burst: MB/s | **265** (333) | 490 (387) | 85% |
| Burst: drain time, s; retries | 23; 62 | 12; 3 | |
| Burst: CPU beyond the control's | **26%** | **22%** | 10% |
| Burst: parse time without a commit | | 1.1% | 10% |
| Burst: live push p99, ms | **4,340** (448) | **3,003** (656) | 2x |
| Burst: query p99, ms | **1,243** (258) | **952** (136) | 2x + 100 |
| Burst: push p90 before; afterwards, ms | 67; 61 | 37; **88** | 1.5x + 20 |
| Burst: the second user's share | **0.17** | **0.16** | 0.35 |

- **A partition and a power loss of one node met the limit** in all their windows. Each had one round, with
  `cinder verify` as additional load.
- **Of all 48 windows, 45 met their limit,** and no request failed or had a wrong answer. The three misses are the pushes, queries and
  selective queries of the first restart, and come from two seconds with a p99 of 200 to 250 ms. Those began before the node was ready,
  and just after the leader had first marked a node dead. No machine was saturated, and later restarts had no such peak. We suspect
  cold code on that path, but have no profile.
- **Peaks also occurred after the judged windows,** 11 to 17 s after the node was back: a p99 of 315 ms for pushes and 345 for queries
  after the first pause, 141 for queries after the partition, and 182 for pushes after the power loss. These would have missed the limit.
  No collection of a server explains them, and their cause is unknown.
- **The burst now meets its throughput target, but still misses those for latency and fairness,** by far more than on one machine. The
  nodes were 20 to 65% busy in its first five seconds and never above 87%, and the control's pushes took 656 ms on nodes that were mostly
  less than half busy. The second user's share is close to its seventh of the connections. All this fits a queue in the client machine's
  tunnel, ahead of admission, but does not prove it. Live clients on a machine of their own would decide that.
- **The history** had 7,540 commits and 8,118 reads under the same faults as before, and no violation. It had no Kafka load.
