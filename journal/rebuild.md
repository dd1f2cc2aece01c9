# Rebuilding a lost node

## The question for separate machines

Does a rebuild reach the sum of its targets' limits, and do pushes and queries keep their p99 within 1.5x + 20 ms
meanwhile? On one machine, all nodes share one disk and a loopback without a limit, so neither a saturated source nor a
queue on a link can show. Ten nodes are about the fewest with clearly more sources than the two of 0.1.0, also after
three losses in a row.

## Problem

On 240 equal nodes, placement formed 80 disjoint replica sets, so two sources supplied a whole node. Fifteen minutes leave
9.8 for copying, after the node timeout and the grace period: 17 GB/s for 10 TB. Pushes with late rows want the opposite,
the same sets in neighboring partitions.

## Design

A partition copies its neighbor's sets, so the width comes from the buckets. A table with under 8 buckets per node also
draws new sets every 32 periods. A rebuild keeps a bucket's tablets together, newest first, up to a target's share.
Moving each such group whole was rejected by calculation: 400 GB take one target 22 minutes.

## Extrapolation to 240 nodes

The real coordinator placed 66 partitions on 240 scripted nodes, and planned the loss of one with 10 to 12 TB. A fluid
model then ran that plan at 500 MB/s per source and 300 per target. Minutes of copying, for one lost node per row:

| Buckets, racks | Random order per round | And no pair twice | And shares of 1.1x the mean, not 1.2x | Sources, targets |
|---|---|---|---|---|
| 1,024, 12, at level 1 | 167 | 167 | 167 | 2, 199 |
| 32, 12 | 202 | 202 | 202 | 2, 32 |
| 256, 12 | 25.4 | 25.4 | 25.4 | 20, 230 |
| 1,024, 12 | 8.6 | 6.5 | 6.5 | 68, 220 |
| 2,048, 12 | 10.9 | 6.5 | 6.6 | 52, 208 |
| 1,024, 3 | 12.1 | 8.6 | 7.3 | 72, 79 |
| 2,048, 3 | 12.5 | 10.3 | 9.7 | 51, 78 |

A random order was expected to suffice, but a node that is a peer in two sets ends last. One table with few buckets
misses the target by far.

## Risk

Three nodes lost at once share a tablet with the probability `sets / 2,275,280`: 0.004% for 80 sets, 0.09% for 2,048 and
0.13% for 3,070. Such a loss shrinks from 10 TB to about 0.4 TB, so the expected bytes are equal. With independent
failures, the rate of losses follows `sets * minutes^2`. Against 80 sets and the 85 minutes estimated for 0.1.0, that is
0.5x with 2,048 buckets and 0.8x with 1,024, both at 12 minutes, and 1.3x with 256.

## Measurement

Ten 2-core machines had a tenth of the assumed hardware and limits: 1 Gbit/s, disks of 200 MiB/s, 50 MB/s to send and 30
to receive. Their speeds differ, and their traffic passes through tunnels. After 27 GB of input into 60 buckets,
`bench --scenario node-loss` ran three times, and lost another node each time. Pushes of 1 to 10 MB came at 60% of
capacity, with 10 queries a second.

| Nodes left | Copied GB | Seconds | Push p99 ms, healthy / rebuild | Query p99 ms |
|---|---|---|---|---|
| 9 | 2.4 | 16.8 | 365 / 393 | 426 / 427 |
| 8 | 2.6 | 16.8 | 290 / 409 | 144 / **427** |
| 7 | 2.4 | 17.6 | 279 / 396 | 253 / 256 |

No request failed, and no answer was wrong. The second run missed the query limit, for an unknown reason. Its healthy phase
has only 150 queries, on a table that keeps growing, so the comparison is weak. The bytes include 10 s of rebalancing.

The rebuilds reached at most 53 to 65% of the sum of the limits. In the first run, the busiest target got 440 MB, near its
limit, and the mean was 270: with 36 tablets for 9 targets, shares are coarse. The model includes that effect. The
earlier design was not run on these machines.

## Rebuild time by bucket count

Modelled for 10 TB on 240 nodes, with one table of 66 partitions and the default settings:

| Buckets | Replica sets | Sources | Minutes from the loss, with 12 / 3 racks | Chance that 3 nodes lost at once share a tablet |
|---|---|---|---|---|
| Any, placed before `FINALIZE UPGRADE` | 80 | 2 | 172 | 0.004% |
| 256 | 768 | 20 | 31 | 0.03% |
| 1,024 | 3,070 | 70 | 12 / 12.5 | 0.13% |
| 2,048 | 2,048 | 51 | 12 / 15 | 0.09% |
