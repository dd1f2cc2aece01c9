# What the slowest requests on 240 machines waited for

## Problem

In the [rehearsal](black-friday-rehearsal.md), pushes took 146 / 1,419 ms (p50 / p99) from the last byte, and up to 116 s with their retries. Kafka records took
304 / 27,604, and lookups without a view 814 / 2,051. This entry joins that run's requests with each machine's metrics.

## Six client machines

The Kafka tail, most upload timeouts, and 99% of the pushes above 30 s came from the same five or six of the 48 machines that ran a client and its broker.

| Between 30 and 210 s | vCPUs stolen | Upload p90, s | Timeouts | Kafka p50 / p99, s |
|---|--:|--:|--:|---|
| The worst machine | 1.1 | 7.2 | 139 | 13.8 / 60.6 |
| The next four | 0.9 to 1.2 | 1.3 to 7.0 | 5 to 103 | 0.3 to 0.4 / 9.6 to 30.7 |
| The other 43 | 0 to 1.0 | 0.3 to 1.2 | 0 to 8 | 0.3 / 0.6 to 4.2 |

Each had to send 230 MB/s through a tunnel that runs on its own processors. While it lost over two of them, it sent 185 to 210. Open-loop uploads then piled up, at 0.6 to 4 MB/s each.
The broker's five sockets got no more than that, and each needed 4.2. Even the fastest tenth of such a job's records took 10 to 14 s, so it was not one task. The driver's
timeout covered the whole exchange, so it discarded uploads that were progressing: one machine sent 230 MB/s, of which 105 were loaded. The Java client
measures its timeout from the last progress, and has no such fault. No change of a node can help here. Without those machines, Kafka's p99 was 1.0 to 1.5 s in most periods of 20 s.

Wrong guesses: a slow node that kept its partitions, a consumer's timeout, and for the 116 s, the leader's failure.

## A queue that pacing kept

Of the pushes above 1 s on the other clients, the mean one spent 260 ms before its first parse, 880 in writing and 150 in the commit. One node had 7% of them, and up to 18 pushes waited
there for up to 8 s while it used 0.7 of its two cores. Four waiting pushes had made its traffic a [backlog](burst-latency.md), which is paced down to 0.1 processors, or 33 MB/s. Its share
was 35 MB/s. Paced tasks give no delay samples, so it looked only 1.4 times as slow as the median, and kept most of its clients. After the leader's failure, about 100 pushes waited in
the cluster at any time, backlog threads did a third of the parsing, and 3% of the pushes reached the timeout of 10 s.

| Option | Outcome |
|---|---|
| Heartbeats report the wait of the oldest push, and the header moves clients away | Kept (77b936ff). It has no memory, so clients return when the queue has drained. |
| Counting that wait in the node's slowdown | Rejected: such a node is a good replica, and moving its view buffers is costly. |
| A backlog starts at eight pushes | Kept, for clients that ignore the header. They can still enter this state after a stall of 3 s. |
| A backlog starts only when its queue has stood for a second | Built and dropped before a commit: the first second of a reconnect burst would be unpaced, which `LoadAdmissionTest` forbids. |
| Avoiding nodes from a slowdown of 1.2 instead of 1.5 | Not built. In the logs, p90 was 547 ms at 1.0, 576 at 1.2 and 630 at 1.4. |

The same report carries the speed of the node's link: the wait for 4 MiB in the fastest of its last four uploads. That restores what the [refusal by slow receivers](slow-receivers.md) detected.

## Lookups

A lookup asked about 170 nodes. Three things kept it waiting for the last of them:

- Each answer postponed the hedges to twice its own time, so they started only after a long pause between answers.
- The hedges of dashboards had used the budget: 663 a second were exactly its 5%. A scan with ten late nodes then waited for ten refusals.
- It ignored which nodes were slow.

Every overtaken node was also suspected, which cost 40 probes and three shadow scans. `WideScanTailTest` models 240 nodes with log-normal stalls, 20 lookups and 4,800 dashboard queries a second.
Each row is one seed of 30 s. The dashboards' scans took 8 / 186 to 190 ms in all.

| Variant | Lookups, ms | Hedges a second | Shadow scans |
|---|---|--:|--:|
| Before; the real machines had 814 / 2,051, 663 and 1,127 | 643 / 1,636 | 875 | 662 |
| Only: no suspicion below 20 times the median task delay | 817 / 1,498 | 875 | 5 |
| Only: no slow node where a replica is faster | 462 / 1,202 | 884 | 630 |
| Only: the scan's own requests pay for hedges of its last tenth | 266 / 788 | 1,087 | 868 |
| All three (558bd913) | 231 / 631 | 1,045 | 12 |
| With the last twentieth | 278 / 607 | 967 | 54 |
| With the last fifth | 196 / 662 | 1,215 | 7 |
| Without a quarter more time for the last tenth | 214 / 574 | 1,111 | 9 |

Fewer suspicions alone make lookups slower, because they had been a crude way to avoid slow nodes. The extra quarter stays, because real tablets differ in size.
Hedging the dashboards' scans after 20, 80 or 120 ms instead of 40 gave them a p99 of 166, 210 and 234 ms, for 1,673, 595 and 433 hedges a second. That delay stays.
A suspected node now gets a probe every 500 ms, and every 50 ms only while requests avoid it.

## Requests to the leader

- **Each Kafka batch logged its begin,** which took 29 ms, a thousand times a second. Each also ended the range of IDs that pushes reserve, so nearly every push waited for a log entry before it
  could parse. The server's timings hid that behind the upload. Batches now reserve their IDs too (2eea43e4).
- **After the leader's failure, commits took 110 ms, but pushes finished in waves 2 to 4 s apart.** Kafka loads, which had no views, did not. Snapshots took that long on the new leader, whose code was
  cold and whose host lost 1.3 of 4 vCPUs. A changed layout made each push wait for two: the table's, and after its last byte, the views'. It now reads both at its begin. That gain is not measured by itself.
- **The main event loop has no large item.** On 16 machines, system calls for sockets took a quarter of it, and no function of ours over 8% with its callees. Publishes took 2% and probes 1%.
  A node there sent about 230 messages a second, but its machine 20,000 TCP segments of 1,100 bytes. So the tunnel's cost follows the bytes, and fewer heartbeats or polls would save
  little. Of those bytes, segments were 65%, view deltas 22% and copies of merges 12%.

A client's "last byte" is the return of its last write, when up to 4 MB are still in its socket. At the 85 MB/s of one connection there, that is 30 to 45 ms of every push.
`cinder_push_final_step_seconds` starts when the server has that byte.
On 16 machines at cb0c847b, that was about 42 / 400 ms where the clients saw 75 / 508. The means were 35 ms until the last chunk was encoded, 22 for its replicas and 9 for the commit.
No backlog formed in that run.

## Pushes that meet on a node

On 16 machines that ran only pushes and were a third busy, p99 was still 463 ms. Its pushes came in groups: four to eight large ones had reached one node within a second. Clients choose at random, and
150 MB take two cores, with their tunnel, for most of that second.

| From the client's last write, ms | 240 machines | 16 machines, all loads |
|---|---|---|
| All pushes | 143 / 1,148 | 75 / 505 |
| The node had no push at the arrival | 111 / 695 | 64 / 339 |
| It had 32 to 64 MB | 215 / 1,262 | 116 / 652 |
| It had more | 390 / 1,976 | 202 / 758 |

Slow nodes have more pushes in progress, so this overstates what a choice can gain. The first column omits the five starved clients.

| Option | Outcome |
|---|---|
| The client asks three nodes for their bytes in progress, and takes the first idle or the least busy | Kept (97f9feed2), in the Java client and behind the driver's `--choose-idle-nodes`. Retries do not ask, because a node that refuses at once is always idle. |
| A busy node declines before `100 Continue` | Rejected: it asks one node at a time, and the connection would close. |
| The header of slow nodes | Too late: a meeting ends before the next heartbeat. |
| A busy node forwards the body | Rejected: sending the bytes again costs it about as much as parsing them. |
| Reading less ahead | Rejected: that only moves the wait to before the last byte. |

Four alternating runs of 40 s on one cluster of 120 machines measured the choice by itself, at 4.2 GB/s of pushes beside dashboards and Kafka. The total includes the question.

| p50 / p99, ms | Random nodes | The least busy of three |
|---|---|---|
| From the client's last write | 101 / 848; 106 / 920 | 75 / 378; 73 / 384 |
| With the upload | 191 / 1,874; 201 / 2,785 | 142 / 1,074; 137 / 1,335 |
| From the server's receipt of the last byte: the mean; the share above 256 | 101, 98; 8.0%, 7.4% | 55, 54; 0.6%, 0.6% |
| Top products | 49 / 620; 50 / 782 | 41 / 315; 41 / 372 |
| Kafka | 238 / 874; 242 / 3,264 | 224 / 600; 225 / 914 |

Queries gain too, although they still go to random nodes. Clients that do not ask, such as `curl` or the Flink connectors, get the first column.

## On 120 machines

A rehearsal with half the nodes and half the load had 32 client machines, and all changes above except the choice of an idle node. It also had
new thread pools, pacing of merges and view reads, and other hosts. So no row is the gain of one change.

| p50 / p99, ms | 240 machines, before | 120 machines |
|---|---|---|
| Pushes from the client's last write, without faults | 146 / 1,419 | 113 / 768 |
| The same when the leader is killed | 529 / 6,854 | 125 / 952 |
| p99 with uploads and retries: without faults; in the worst fault phase | 7,658; 115,562 | 1,673; 1,842 |
| Pushes that wait for admission after the leader's failure | About 100 | 1 |
| Kafka: without faults; when the leader is killed | 304 / 27,604; 922 / 14,328 | 258 / 1,213; 257 / 942 |
| Receipt lookups; a store's minute | 814 / 2,051; 1,207 / 2,480 | 262 / 730; 279 / 769 |
| Shadow scans per 100 first requests; hedges | 13; 8 | 2; 10 |
| The begin of a Kafka batch, mean | 29 | 14 |

From the server's receipt of the last byte, half of the pushes took 64 ms, and 1.3% over 512. What stands in the way of 40 / 250:

- **Encoding** took 44 ms on average, and over 256 for 2.6% of the pushes. Replicas took 32 and the commit 30.
- **The leader's host** lost 1.9 of its four vCPUs for a minute, and commits took 70 ms instead of 13. The next leader needed 10 to 12. Unlike in [an earlier run](slow-nodes.md#the-median), moving the
  leadership would have paid. That is not built: it needs a measure that a follower's light load cannot flatter.
- **View deltas** are over half of all messages, 85 for each push, and their number grows with the nodes.

A rack's restart gave Kafka a p99 of 2.2 s, probably because the leader moves a stopped node's partitions only after 2 s of silence.

## Two costs that remain

Profiles on six shared cores found no single cause for either, so neither was changed.

- **A small push on a cold cluster.** At 67 pushes of 1 MB a second, applying entries was 22% of the coordinators' main loops, syncs 9% and socket writes 9%. No other function had 4% by itself.
- **Late rows in 400 partitions** cost 4.0 times as much under the profiler, on cores that this saturated. The nodes' samples grew fivefold: 39% of the growth in their event loops, 24% in the compiler, and 20% in merges and
  copies. The largest function, which lists a tablet's unmerged segments, had 5% of the loops. The cost is that of 1,200 replicas with a segment each, so only a segment that late partitions share would meet the target.
