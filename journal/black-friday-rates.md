# Black Friday's rates on real machines

These questions need separate machines, because processes on one machine share their processors, their disk and their compiled code:

1. On 48 machines with a fifth of the load: what do pushes, view deltas and dashboard queries cost on slow, lightly used nodes?
2. On 240 machines: do 667 pushes and 5,000 queries a second hold together, with views, and through faults?
3. There, do 20,000 small pushes a second, and 1 GB/s from Kafka, meet their latencies?
4. On 24 machines: do key tables take 500,000 changes a second?

**The rates hold, and the latencies do not.** The first run with views on 240 machines collapsed. The second, after a fix, took 8.4 GB/s and answered 92% of
5,000 queries a second, exactly, through a killed node and leader. [Performance](../docs/performance.md) has each target beside its figure.

**Method.** Each load ran once, under `cinder bench drive`, for 10 to 45 s. Nodes had 2 vCPUs and a heap of 4 GB, in 12 racks, without TLS. The network is
tunnelled through the machines' own processors. Latencies are p50 / p99 in ms, and those of pushes start at the last byte.

## 48 machines (106fabdf)

| Load | Node cores | Pushes | Top products |
|---|--:|---|---|
| 133 pushes a second, without views | 8.3 | 48 / 208 | |
| With three views | 24.6 | 88 / 566 | |
| And 1,000 queries a second | 31.1 | 93 / 763 | 45 / 1,783; 2% refused |

Adding deltas took 8.2 cores, and over half of the time of the query threads. That led to cheaper kernels, and to [two buffering replicas](view-buffers.md)
instead of three. All 100,573 answers were exact.

## 240 machines, first run (0084d264)

Once the JVMs had run for 10 s, 5,000 queries a second beside 200 pushes had 34 / 176. After 22 s, both replicas of one view tablet ran out of buffer memory: each query searched the whole
backlog of deltas under the lock that the applying thread needed. The partition became gaps, every ranking read base rows, and none was answered any
more. Queries of the two intact views were refused with them, and push p99 rose to 5 s.

That led to 0fb71f9a, which ends the starvation and spreads hot keys, and to 350cfb77, which admits narrow queries apart from the others.

Three of the 20 clients were saturated at 415 MB/s each, and one had not finished when the machines were returned. So its last batches are not in its log. The
126,834 answers from before the first of them were exact. Of the 4,911 later ones, 1,677 differ from the incomplete logs, and cannot be checked.

Small pushes ran before that:

| Pushes of 64 KB a second | Latency | Begin | Commit | Node cores | Leader's cores |
|--:|---|---|---|--:|--:|
| 20,000 | 92 / 677; on 16 of 20 clients, p99 was at most 223 | 34 / 100 | 39 / 104 | 101 | 1.2 |
| 30,000 | 148 / 521; 2% were refused once | 55 / 190 | 67 / 192 | 118 | 1.5 |

Two of the three final scans of that table were exact, and the third was refused as overloaded.

## 240 machines, second run (ff5556e1)

| Phase | Pushes | Server time | Commit | Top products | Node cores | Host busy: p50 / p90 / max |
|---|---|---|---|---|--:|---|
| 667 pushes, no views | 93 / 536 | 56 / 396 | 20 / 169 | | 66 | 27 / 34 / 48% |
| And 1 GB/s of Kafka | 108 / 805 | 69 / 427 | 32 / 195 | | 79 | 32 / 41 / 73% |
| Views: 67 pushes, 5,000 queries | 119 / 788 | 77 / 777 | 18 / 98 | 52 / 440 | 72 | 24 / 32 / 57% |
| 333 pushes | 103 / 683 | 66 / 552 | 17 / 105 | 54 / 620 | 82 | 32 / 45 / 69% |
| 667 pushes | 148 / 1,507 | 107 / 1,534 | 28 / 280 | 120 / 3,611 | 127 | 51 / 66 / 79% |
| And lookups and a full scan | 173 / 1,510 | 135 / 1,518 | 38 / 273 | 175 / 4,144 | 141 | 53 / 71 / 79% |
| 667 pushes; a node and the leader killed | 137 / 1,278 | 102 / 1,295 | 24 / 314 | 104 / 2,135 | 113 | 45 / 65 / 79% |

**The limit** of a push is about 12 ms: three round trips and two syncs. That of a query is about 8: three round trips, and 2 ms of work. At the 1.4 ms per MB
of the design, the pushes need 12 cores, and at 2 ms each, the queries 10.

| Cores at 667 pushes a second | Without views | With views and 5,000 queries |
|---|--:|--:|
| Parsing, encoding and deltas | 15.5 | 26.2 |
| Main event loops | 15.6 | 24.0 |
| Compilers | 17.1 | Over 12.8 |
| HTTP | 6.5 | 8.4 |
| Adding deltas | | 13.3 |
| Scans; the loops of queries | | 13.5; 10.2 |
| Sent, GB/s | 2.6 | 5.1 |

The median host waited for its disk under 1% of the time, and lost 6 to 11% to other tenants. The worst lost 68%. So the median machine was half idle.

**The tail comes from a few saturated machines.** With views, 90% of the pushes took under 459 ms. Ten of the 240 nodes received 85% of the slowest 1%. The five
worst had 1 to 11% of idle time and lost 17 to 38%, and each was also adding deltas. Three of them discarded a view buffer, which their peer replicas survived. Nothing
moves a view's buffering or a node's share of the pushes away from such a machine, and the 64 buckets use only 128 nodes at most. The queries' tail was not traced to single nodes.

**Kafka** was visible in 529 to 1,266 ms at the median of 31 jobs, and in 9.7 s for one. No job had a p99 under 1.27 s. The brokers shared the clients' machines, and the
figure includes the driver's polling. The cause is not isolated. When the driver deleted its topics, the nodes logged thousands of warnings.

The killed leader caused one election, and no interval without an answered push exceeded 0.2 s. In those 5 s, the commit step's p99 was 659 ms.

## Key tables on 24 machines (e595a5ae)

A billion keys loaded in 257 s. Then 500,000 changes a second took 19 cores, or 38 µs each, with p99 177 to 210 ms.

## What stands in the way

1. Slow machines keep their view buffers and their share of the pushes.
2. Views nearly double the bytes sent, and add 24 cores for deltas alone. The target leaves 33 in all.
3. Each node gets 3 pushes and 20 queries a second, so a quarter of its CPU time was still compiling after a minute.
4. A lost view buffer, a `DELETE` or a revert sends a partition's queries to the base rows. For removals, the statement could prepare the negative deltas of the
   newest partitions, and commit them in the removal's log entry.

The file load has not run beside these loads, and no run had a whole day's groups, a rack failure, a rolling restart or TLS.
