# All of Black Friday's loads together

These questions need separate machines:

1. On 16 machines with a fifteenth of the load: does anything collapse when pushes, views, dashboards, the event log and the file load run together, through each fault?
2. On 240 machines: do the targets hold together, through a paused and a killed node, a killed leader, a rack that is cut off, a power loss, lost disks and a rack's restart?

**Pushes and the event log kept their rates for nine minutes and through every fault, and then collapsed on nearly full disks. No latency target held. Dashboards lost
18 to 42% of their queries from the leader's failure on, and did not recover. The file load had not committed when the run ended.**

**Method.** One run of `cinder bench drive` with three views. Nodes had 2 vCPUs, a heap of 4 GB and 23 GB of disk, without TLS. A day lasted 3 minutes, and was to be dropped
after a scan of its totals, with `removal-delay-seconds=20`. Clients avoided the nodes that the cluster reported as slow or silent. The network is tunnelled through the machines' own processors.
48 of the 240 nodes shared a machine with a client and its Kafka broker, which had four further vCPUs. That kept the run below 256 machines, above which this network delays the first packet to
a peer. The [earlier runs](black-friday-rates.md) had up to 277, which may explain part of their tails. Latencies are p50 / p99 in ms, and those of pushes start at the last byte.

## 16 machines

| | 7ab0596c | b37287e4 |
|---|---|---|
| Without faults: pushes; top products; events | 112 / 891; 69 / 1,294; 509 / 1,512 | 72 / 706; 40 / 792; 203 / 520 |
| Top products answered after a paused and a killed node, a killed leader, and a cut rack | 80%, 18%, 27% | 98%, 94%, 96% |
| During a rack's restart, and afterwards | 64%, 64% | 87%, 99.7% |
| A file load of 100 GB, through those faults | 161 s | 203 s |
| Exact answers | All 86,738 | All 111,141 |

In the first run, a lost or merely suspected view buffer sent queries to the base rows, which then starved the flushes. That led to the changes in [view buffers](view-buffers.md).
Between the runs, work also began to [leave slow nodes](slow-nodes.md). The first run's clients ran out of native memory after their last phase.

## 240 machines (65d3a974)

Each phase had 667 pushes a second (8.3 GB/s), 5,000 dashboard queries, 20 queries without a view, and 1 GB/s from 1,008 partitions. All but the first had one full scan at a time.

| Phase, and its start in s | Pushes | Top products, and the share answered | Events | Node cores | Host busy: p50 / max |
|---|---|---|---|--:|---|
| Without the scan, 30 | 155 / 1,276 | 93 / 1,250; 99.6% | 308 / 8,818 | 164 | 58 / 74% |
| With it, 80 | 146 / 1,419 | 91 / 900; 99.9% | 304 / 27,604 | 166 | 59 / 72% |
| The file load starts, 140 | 182 / 1,639 | 140 / 3,177; 96% | 308 / 24,726 | 200 | 69 / 82% |
| A paused and a killed node, 210 | 172 / 1,891 | 124 / 3,099; 96% | 298 / 2,446 | 186 | 66 / 81% |
| The leader is killed, 250 | 529 / 6,854 | 639 / 6,400; 58% | 922 / 14,328 | 198 | 70 / 85% |
| A rack is cut off for 30 s, 280 | 295 / 3,809 | 312 / 5,943; 58% | 416 / 15,336 | 235 | 78 / 85% |
| Three nodes lose power, 330 | 291 / 3,824 | 263 / 5,038; 64% | 383 / 44,745 | 226 | 76 / 84% |
| They lose their disks, 360 | 300 / 2,982 | 423 / 5,397; 82% | 440 / 42,722 | 215 | 75 / 83% |
| A rack restarts at once, 390 | 366 / 3,182 | 478 / 5,953; 70% | 512 / 23,594 | 191 | 73 / 83% |

With the upload and the retries, push p99 was 4.6 to 7.7 s without faults. Three of the 48 clients had most of those timeouts. From the leader's failure on, it was 37 to 116 s.
The failure itself left no interval of more than 0.27 s without an answered push. Receipt lookups took 814 / 2,051 without faults, and a store's minute 1,207 / 2,480.

| File load | Half | 90% | Last |
|---|--:|--:|--:|
| Splits finished, in s | 206 | 363 | 431 |

Four of its 12,000 splits were repeated. After 588 s, 239 of 240 tablets were assembled, and the last one's node refused file loads for lack of space.

All 2,112,804 answers about the first three days from before the collapse were exact. The clients had not finished when the machines were returned, so their logs lack about 12,000 pushes from the
collapse, some of which may have committed. Of the 48,597 other answers, 33,819 differ from those logs, and cannot be checked. The final totals of the event log and of each replica were not checked either.

### Where the time went

The limits are about 12 ms for a push and 8 for a query. Without faults, the median push spent 93 ms on the server: 61 in writing and 24 in the commit. 90% of the pushes took under 566 ms on nodes with
their own machine, and under 287 on those whose tunnel had spare processors. So the tunnel, which used about 0.45 of a machine's 2 vCPUs, probably doubles that percentile. The median host also lost 9% to other
tenants, and the worst 56%. Disks kept the median host waiting for under 1% of the time.

| Cores | Scans | Parsing and deltas | Main event loops | Adding deltas | Optimizing compiler | Loops of queries | HTTP | File splits and their reads |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Without faults | 32.9 | 27.5 | 27.2 | 15.2 | 13.7 | 11.1 | 9.0 | |
| With the file load | 25.4 | 26.9 | 27.9 | 14.7 | 13.4 | 10.6 | Under 10.6 | 39.1 |
| With the cut rack | 71.8 | 24.3 | 27.1 | 13.1 | 10.8 | 10.4 | Under 10.4 | 34.2 |

### Why it got worse

1. **At 250 s, the first day's deferred merges began on all nodes at once,** at 66 million rows a second, 5 s before the leader was killed. The run cannot separate the two. Merges have the priority of
   scans, and unlike file loads are not paced. A [later analysis](cpu-sharing.md) found that they used too little CPU time to be the cause.
2. **Views did not recover from the cut rack.** About 120 buffers were discarded for a missing delta. Committed flushes fell from 20 a second to none, and 200 to 900 queries a second were refused from then on.
3. **Full scans starved.** One took 7 s at the median before the file load, and beside it most reached their timeout of 120 s. So the first two days were never dropped, and the disks filled.
4. **A new day then went to eight nodes.** Placement avoided every node with less than 5% of its file system free, and only eight had more. Pushes fell to 0.4 GB/s, and had not recovered 190 s later. Any cluster that fills evenly
   passes through that state. Now a node counts as full only if it also has at most half of the median's free space. `FillingClusterTest` reproduces the eight nodes. The fix has not run on real machines.
5. **At least two Kafka jobs paused** at some time of the run, correctly, because their brokers' retention of 64 MB per partition had passed their offsets. The events' tail was [traced later](slowest-requests.md).

The run was not raised to saturation, and it lacked TLS and a whole day's groups.
