# The recovery of a slow, paused or restarted node

`slow-node` passed during its fault, but missed after it: push p99 223 ms (149) and query p99 1,010 ms (617). Samples of
latency, thread CPU time and metrics for each second showed four causes. All runs shared the machine with builds and other tests.

| Cause | Evidence | Change |
|---|---|---|
| Loaders queued copies up to a byte limit, which is thousands of small prepares | The recovered node held 230,000 pending parts whose rows it also repaired, and deleted them for 17 s | No copies go to a node that is 500 ms behind. The peak fell to 2,300 parts, and catch-up from 18 to 8 s |
| Ordinary scans used up the hedge tokens, and so did reads of a fixed replica | Hedges ran at the refill rate, and single queries took 2.4 to 3.6 s | A scan borrows one token per refusal, so the slowest go first |
| G1 grew the heap in each Remark pause, and touched the new pages there | Pauses of 216 to 839 ms, three on each healthy node | Local servers start with up to 2 GiB of heap |
| One poll returned all events that a node had missed | No commit for 500 ms after a pause of 20 s, with a busy leader | Responses are pages of 10,000 bindings |

Repair, the first suspect, needed no change: it copies about 200 MB in merged segments.

| `slow-node`, one run each | Cores | Push p99, ms: before, during, after | Query p99, ms | Catch-up, s |
|---|---|---|---|---|
| No change | 6 | 202, 144, 223 | 429, 254, **1,301** | 14 |
| No change, profiled | 6 | 207, 200, 291 | 525, 358, **3,160** | 18 |
| The first two changes, profiled | 6 | 576, 252, 233 | 749, 568, 415 | 8 |
| The same | 8 | 88, 130, **320** | 150, 294, **891** | 3.8 |
| The first three | 8 | 133, **232**, 140 | 265, 333, 227 | 5.6 |
| All four | 8 | 88, 83, 130 | 150, 152, 150 | 2.8 |

With the first three, `pause-node` missed in its recovery: query p99 805 ms (779), and a retry of 646 ms (236).
With all four, push p99 was 71, 59 and 120 ms (127) and the retry 39 ms, but query p99 was 95, 97 and **389 ms** (290). The
first second after the pause had a query of 440 ms, whose cause is unknown. That run reported a catch-up of 0.6 s, although 17
replicas had gaps after 2 s. A heartbeat carries the current cursor, but the gaps of the last checkpoint.

## The pause again

Four more runs of `pause-node` missed with a query p99 of 326 to 652 ms, and each had a push of 415 to 884 ms. The first
guess was the status request, which read every missed event on the leader's event loop. Bounding it (06d71b1) changed nothing.
The collector's log then showed the heap growing beyond its first 2 GiB, in one Remark pause of 412 to 705 ms on each healthy node.

With `--node-heap-mb 2048`, the heap cannot grow, like that of the systemd unit. The slowest push took 185 and 240 ms, and query p99
was 253 ms (195) and 190 ms (214). A local cluster still gets a larger maximum by default. Lowering it would shrink every cache and
budget, which was not measured.

A resumed node now counts as lagging until its next checkpoint (aa4d8dd). The reported catch-up rose from 0.6 s to a true 2.6 to 5.6 s.

## A restart at 67 pushes and 100 queries a second

The starting JVM takes 1.3 to 2.7 of the shared cores: 3 s to touch a heap of 1 GiB, then at
least 7 s of warm-up, over half of it in the compilers. Meanwhile the table grows, and with it the cost of each query. Once the
machine is saturated, scans queue, their memory grows the heap, and the open loop never lets the queue drain.

| Trial | Cores; pushes and queries a second | Result |
|---|---|---|
| No change, profiled | 4; 33 and 50 | Push p99 171 ms after the restart |
| No change, profiled | 6; 67 and 100 | Unfinished at the time limit |
| No change, twice | 6; 50 and 75 | Unfinished; 401 ms |
| The whole heap, and two compiler threads | 6; 50 and 75 | Unfinished. The start took over 20 s |
| `MinHeapFreeRatio=10` | 8; 67 and 100 | Unfinished. The heap grew only after scans had queued |

In the last run, a node sent about 40 hedge requests a second for 33 scans, because a hedge after a second needed no token. That
exemption is gone, and the whole heap is now touched at the start, which takes about 2 s longer. With both, on 8 quiet vCPUs, push p99
after the restart was 50, 93 and 63 ms (100), and query p99 79, 120 and 94 ms (100).

A warm-up of the query operators was not built. The restarted node gets almost no scans at first, and the machine
was saturated before it served any.
