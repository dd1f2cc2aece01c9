# Rewriting finished partitions by bucket

## Problem

With [shared tablets](shared-tablets.md), a lookup by the hash key asks every node with rows of the partition, also on a past day.
On 24 nodes, that took 24 requests and 8.3 times the CPU time of a table with a tablet per bucket. Each row needs
[one large merge](write-once.md) anyway, and that merge can also move it.

## Options

| Option | Why not |
|---|---|
| Fill a staged partition, and replace the old one | The switch aborts or blocks late loads, and one commit touches up to 4,096 tablets |
| Seal each tablet before its rewrite | Late loads need new tablets, and prepared ones block the seal |
| Move rows among the existing tablets | Each tablet needs the version mapping of every other |
| Wait until no earlier snapshot needs the versions | A day more of slow lookups, and reverts still need each row's load |
| **Keep the load tablets' versions, and change only where their rows are stored** | |

## Design

The class `BucketSet` states the invariant. Snapshots, view coverage and removals keep referring to the versions of the load tablets. A
commit records that a range of one tablet's versions is now in a set of bucket tablets, shifted by a constant. Scans translate with
`StoredVersions`, and rows keep their transaction, so reverts and deletes needed no new state.

- A task is an ordinary transaction with a majority of each bucket. It covers one load tablet, so no leader task grows with the partition.
- Tasks merge in parallel and commit in a planned order, because their segments already have the shifted versions.
- A partition counts as finished by its growth. Its key has no time zone, and late rows never stop.
- Purges and rewrites exclude each other, because a task could read a replica that is not erased yet.

## What the simulation found

In the first 400 seeds with 9,023 rewrites:

- Nine seeds lost rows. The coordinators were recovered from a member that did not know a rewrite to be committed, after the load tablets had
  deleted its rows. Deletion now waits until all members know the commit.
- One seed could not repair a version that had no rows in its bucket.

After the fixes, 601 further seeds with 13,268 rewrites gave no wrong answer, but six missed the limit of 60 s for convergence. In four, replicas
were still moving or lagging: the tiny target size makes hundreds of tablets, and the rebalancer spreads even the empty ones, one move at a time for
each node. Leaving out the emptied tablets fixed only one seed, and was dropped. In two, a view's deltas had just been computed again; those pass since its flushes time out sooner.
Two causes were [found later](bugs/convergence-failures.md).

## Results

On 12 nodes, a lookup in a rewritten partition takes 1.0 scan requests, and 1.1 times the CPU time of a table with a tablet per bucket.

**The pass misses its budget of 1 ms per input MB, and ingest with it is no cheaper than in 0.3.0.** These are 4 nodes on 4 vCPUs of an
overloaded machine, with 150 pushes of 10 MB, in the second and third round of one run each. Differences below about 20% are noise.

| | 0.3.0 | Local merge | Rewrite |
|---|--:|--:|--:|
| CPU ms per MB while loading | 12.8, 11.7 | 9.9, 8.1 | 11.3, 7.3 |
| CPU ms per MB afterwards | 1.8, 1.1 | 4.3, 4.2 | 5.0, 4.9 |
| Stored bytes per input byte | 0.175 | 0.174 | 0.179 |
| CPU ms of a receipt lookup | 30 | 29 | 24 |
| Of the small and the largest store | 35, 255 | 39, 259 | 42, 296 |
| Of category totals and the grand total | 118, 51 | 119, 39 | 127, 45 |

In a profile of the pass, the [merge](merge-kernel.md) had 52%, event loops 17%, compilation 14% and disk writes 6%. On those saturated cores,
the p99 of 1 MB pushes rose from 66 to 141 ms during it. A bucket repeats fewer strings than a tablet, so rows grow from 18.1 bytes
to 18.5 with 4 buckets, and to 19.2 with 24.

## What remains

- Emptied load tablets stay, and count against the cluster's replicas. So bucket tablets are limited to 400,000 replicas, which is about
  90 days of the design target. Later days keep their shared tablets.
- A task merges at most 256 segments at a time, and holds its outputs in memory. With a small heap, or with the 240 buckets of the design
  target, they are small, and compaction merges them a second time. That size was not measured.
- A restore does not keep the buckets.
