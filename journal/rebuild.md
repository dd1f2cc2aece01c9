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

## Tablets that follow the data

With 32 buckets, a tablet had 380 GB, which take one target 21 minutes. So no placement could meet the target. But shared
tablets need not follow the bucket count.

| Option | Outcome |
|---|---|
| At least 8 tablets per node in every partition | Rejected by calculation: one small table reaches the limit of 2 million replicas in a year |
| A new partition takes its count from its neighbor's size | Rejected on paper: the first partition and tables without partitions keep huge tablets |
| Double the count, and write to all tablets | Rejected by calculation: the first reach 35 GB, and their sets 1.1 TB |
| Append a stripe of one tablet per bucket at 10 GB, and write to the last | Chosen. Merges stay as wide, and small partitions cost nothing |

`RebuildModelTest` (with `-Dcinder.longTests`) loses the node that shares the most bytes with one peer, not an arbitrary
one. Minutes from the loss of 10 TB on 240 nodes, with 12 / 3 racks:

| Buckets | Before, any node | Stripes | And the less busy source | And a random order | Replica sets | Three nodes share a tablet | Rate of losses |
|---|---|---|---|---|---|---|---|
| 16 | | 21.2 / 25.2 | 15.6 / 16.6 | 12.4 / 14.9 | 3,650 | 0.16% | 1.0x |
| 32 | 207 | 20.5 / 26.5 | 13.2 / 18.7 | 12.4 / 12.8 | 3,650, from 96 | 0.16%, from 0.004% | 1.0x, from 7.1x |
| 256 | 31 | 15.8 / 21.2 | 12.4 / 13.6 | 12.4 / 13.4 | 3,840, from 768 | 0.17%, from 0.03% | 1.0x, from 1.3x |
| 1,024 | 12 / 12.5 | 15.8 / 21.2 | 12.9 / 13.6 | 12.4 / 13.9 | 6,140, from 3,070 | 0.27%, from 0.13% | 1.6x, from 0.8x |
| 2,048 | 12 / 15 | 18.2 / 18.2 | 13.9 / 14.1 | 13.9 / 14.1 | 2,048 | 0.09% | 0.7x |

The last column is `sets * minutes^2` with 12 racks, relative to 0.1.0. A loss takes at most 0.4 TB. With 1,024 buckets, tablets
only just pass 10 GB, so their second stripe doubles the sets and gains nothing. Partitions from 0.1.0 keep 172 minutes.

- **The source.** A target took half of a tablet from each peer, because it compared only its own imports. It now prefers
  the peer that asked for the shorter delay. In a storage simulation, the source with a quarter of the bandwidth then sent 26%
  instead of 42%. The model's first column divides equally, and the others let both sources work at their limits.
- **The order.** I blamed the bounded search for pairs that met three times. The cause was the tie-break by total replicas: the 48
  nodes of a partial round came last in every later round, and so met only each other.
- **The write rate** of a full stripe decayed for 30 minutes, in which the rebalancer moved its idle tablets. It is now cleared.

Late rows follow the index of the load's largest partition, or else that of the partition with the fewest tablets. So a push
over 30 partitions waits for one or two replica sets, and for a third across generations.

A third of the simulation's seeds add stripes. Seed 118 then failed to converge in 60 s: it had 26 balancing moves of 2 s each, and
a quota of one. These seeds now have at least the default quota.

One file load first filled one stripe. For 3 TB in 32 buckets, the tablets of 16 GB take a target 54 s each, which a rebuild
can afford. But one thread merges each tablet's 94 GB of input: 24 minutes at the [measured](file-load-staging.md) 66 MB/s, and 32
beside pushes. `StripeSpread` now divides the splits among nine stripes, for 3.5 minutes by the same calculation. Nodes needed
no change, because a merge task already lists its splits. Reusing the last nine stripes was rejected: nightly loads into one
partition would grow their tablets to 90 GB.

Limits: the model has only pushes. A partition has at most 4,096 tablets.
A snapshot carries the versions of all tablets of each changed partition. The model omits the target's last checkpoint, up to
15 s on such a node.

## Waits between moves

With stripes and a quota of one move, simulation seed 118 needed over 60 s for 26 balancing moves. Raising the quota in those seeds hid that,
and was reverted. A move no longer waits for a periodic heartbeat, for the leader's next pass, or, if its tablet is empty, for the checkpoint interval.

The other timing then showed that the 26% above was luck: the slow source sent 35%, because the ranking used only a source's last delay.
With a moving average it sends 13%. The ideal is 25%, so that rebuild takes 1.16 times the ideal time instead of 1.4; the model assumes the ideal.

Three of seeds 401 to 900 still did not converge: each had about 50 serial moves of 1.3 s. The checkpoint that ends a move now starts with the end of its
repair, not with the next heartbeat. Seeds 1 to 1,200 then passed with unchanged limits, although any change of timing also changes a seed's history.
