# Sharing a small node between requests and background work

## Problem

In the [rehearsal](black-friday-rehearsal.md), a full scan took 7 s alone and over 120 s beside the file load. Lookups took 2 s at p99. Pushes and queries became three to four
times slower when the first day's merges began, and the leader was killed.

## What the rehearsal's metrics show

**The cluster had idle processors, but its busiest nodes had none, and a wide query waits for those.** These are cores of a node with 2 vCPUs, from 170 to 205 s, beside the file load.
The tunnel took about 0.65 and stolen time 0.3.

| | Idle | Scan threads | File load threads | Open scans | Scan backlog |
|---|--:|--:|--:|--:|--:|
| Eight nodes with the most open scans | 0.05 to 0.15 | 0.14 to 0.19 | Up to 0.10 | 38 to 97 | 0.4 to 1.9 s |
| The median node | 0.39 | 0.08 | 0.11 | 2 | 0.01 s |

1. The pacer only lowered its limit when its threads waited for a processor. On two processors they always do, so it stayed at its minimum of 0.15, on busy and idle nodes alike.
   The file load's reads and transfers took about half as much again.
2. The busiest nodes were those with view buffers. A node had two scan threads. In a local profile by wall time, scans of views spent about half of their time waiting for a buffer's
   lock, and held a thread meanwhile. Lookups queued behind them, and long scans got a tenth of the threads' time or less.

**Wrong guess:** that the merges caused the slowdown at 250 s. Their threads never used more than 16 of the 480 cores over 10 s, and the count of deferred segments kept rising. So they were
mostly the merges of idle replicas, and the failover is the likelier cause. They are paced anyway, because a real day has a whole pass, at about 0.09 cores per node.

## Decisions

- **One limit for all background work** (e9c9a5cb4). Large merges for which no load waits join file loads, rewrites and backups. A replica that is idle does not grow, and a pass whose segments
  exceed 1.5 times their limit is not paced, so segment counts stay bounded. Paced merges have their own slots. They can take minutes, so they renew their claims as they progress.
- **Its minimum follows the idle time:** a quarter of it, from 0.04 to 0.25 cores. Splits go to nodes as those finish, so a file load moves to the idle ones.
- **Three pools of scan threads** (ac3adea09), for views, short scans and long scans. The last have the priority of background work, but no limit.
- **A range condition that a segment's bounds prove is skipped.** Each scan read and indexed the partition column: 26% of the scan threads' samples on 16 machines.
- **Versions are mapped to transactions without boxing.** That was 45% of the samples of views that read their table. Its gain was not measured by itself.

## Measurements

Three nodes were pinned to two cores each, with the rehearsal's load per node, without Kafka. The client shared those cores, and other processes took about 0.5 of each pair, as the tunnel does. The
machine ran other work, and each row is one run of 20 s, so differences below a third are noise. Cells are p50 / p90 / p99 in ms, beside one full scan at a time.

| | Top products | Receipts | A store's minute | Full scan, p50 |
|---|---|---|---|--:|
| One pool | 27 / 111 / 319 | 22 / 67 / 171 | 45 / 112 / 173 | 608 |
| Three pools, and skipped conditions | 20 / 72 / 149 | 21 / 45 / 93 | 24 / 66 / 113 | 356 |
| The same without the full scan | 19 / 80 / 239 | 20 / 59 / 113 | 31 / 73 / 127 | |

On saturated nodes, a pass over 27,637,524 rows took 70 s, and its merges outlasted the longest claim of 20 s. The three replicas together merged exactly that many rows.

### Real machines

120 nodes ran half of the load at 7a3e581eb, so each had the rehearsal's load, except for half as many lookups. That commit also has the changes of routing and views, so **these gains are not those
of this entry alone.** Cells are p50 / p99 in ms.

| | The rehearsal: alone | With the file load | 120 nodes: alone | With the file load |
|---|---|---|---|---|
| Pushes, from the last byte | 146 / 1,419 | 182 / 1,639 | 113 / 768 | 179 / 932 |
| Top products | 91 / 900 | 140 / 3,177 | 55 / 553 | 148 / 638 |
| Receipts | 814 / 2,051, without the scan | | 262 / 730 | 361 / 1,012 |
| A store's minute | 1,207 / 2,480, without the scan | | 278 / 783 | 379 / 973 |
| A full scan | 7,000 | Most over 120,000 | 1,543 / 2,595 | 2,044 / 5,340 |

The leader's host lost up to 41% to other tenants beside the file load, which explains part of those medians. The file load had read 98.5% of its 1.5 TB after 338 s, on 0.12 cores per node.

## What did not help

| Trial | Result |
|---|---|
| The wait ratio of background threads as the signal for the minimum | Threads at nice 10 waited 1.6 times their CPU time with 1.1 cores idle, and 2.6 times with 0.44. That is too flat to steer by |
| Scheduler slices of 0.1 ms for event loops, HTTP, the log and carriers | Push p50 67 ms against 57; top products 26 against 19 |
| The same, with all threads of queries at nice 0 | 61; 16 |
| The same, with views, copies and merges at lower priorities | 66; 16 |
| Promoting survivors after one collection instead of two | Pauses of 2.5 and 2.6 s in 40 s on the two nodes with view buffers, against 2.3 and 2.8, on an overloaded machine |

The three trials of slices alternated every 1.5 s within one run of 100 s. Similar changes on 16 machines gained nothing either.

Low priorities do not delay safepoints: reaching one took at most 3 ms beside a file load and a full scan. The pauses themselves took 3 to 6% of the time, and up to 65 ms.

## The wait after a push's last byte

On 16 machines, without faults, in ms at p50 / p90:

| Push, MB | 1 to 2 | 2 to 4 | 4 to 8 | 8 to 16 | 16 to 30 | 30 to 50 |
|---|---|---|---|---|---|---|
| Writing on the server | 17 / 58 | 27 / 77 | 35 / 106 | 45 / 140 | 72 / 196 | 100 / 320 |

The wait grows with the size, so large pushes end with chunks that are not parsed yet. They arrive at about 140 MB/s. A chunk of 4 MB takes about 13 ms of CPU time: 36% to parse it, 22% to sort and
pack it, and 31% for the deltas. Its thread waits once or twice as long for a processor, most of all during an upload, when the tunnel is busiest. **So the median of 12 ms is out of reach on
these machines without a cheaper row path.** Cutting the last chunk of small pushes in two would save about 10 ms for a quarter of the pushes. It was not built, because it adds segments, deltas
and messages on nodes whose tail comes from a lack of CPU time.

On the 120 nodes, the tail of writing came from large pushes that met on one node. Of the slowest 1%, 86% had over 16 MB, and 94% overlapped with 16 MB of others. The shares among all pushes were 29% and 39%.

| Writing, p50 / p90 / p99 in ms | |
|---|---|
| Nodes whose tunnel had further processors | 35 / 104 / 265 |
| Nodes whose tunnel shared their two | 55 / 246 / 632 |
| Their pushes that overlapped with less than 16 MB | 38 / 129 / 318 |
| Their other pushes | 112 / 377 / 772 |

The optimizing compiler is not a lasting cost. It took 0.09 cores per node after one minute and 0.035 after five, at the lowest priority.

## What remains

- A scan that skips members of a pack drops their entries from the chunk cache, as if they had been merged. So a lookup evicts what wider scans of that tablet have cached. This was read in the code, and not measured.
- A node counts a query that it has not received before as short for 200 ms per scan. On 120 nodes, full scans therefore began on the threads of lookups.
- A node that restarts under load reaches the timeout of its warm-up, and its optimizing compiler then keeps the normal priority. That happened to all 20 nodes of the rehearsal's restarted rack.
- A merge costs as much CPU time as before.
