# Materialized views

## The problem

On 240 machines, one store's top products cost 0.5 CPU-seconds on five minutes of data, and asked nearly every node. The
target is 2 ms on a whole day, at 5,000 queries a second, beside 667 pushes a second. Only a summary that is clustered by
store can reach that, and it must never be stale: a query that starts after a push's answer sees that push.

This file has the first design. Its invariant, repairs and rewrite still hold, but [deltas in memory](view-buffers.md) have replaced its
deltas and its cache, and so items 2, 4 and 5 of what remains.

## The invariant

Each partition of a view has a *coverage* in the coordinators' state. At every log index:

> The view partition aggregates exactly the rows of its base partition that are in none of its *gaps*, and that no removal
> through its *applied removal number* removes.

A gap is a set of versions of one base tablet. A query takes the view and the base table at one log index, and answers each
base partition in one of two ways:

| State of the view partition | The query reads |
|---|---|
| It exists, and has applied every removal | The view partition, and the base rows in its gaps |
| It does not exist, or a removal is pending | The base partition |

Every event then has a default that is right without any code of its own:

| Event | Effect in the same log entry | Repair |
|---|---|---|
| A commit with valid deltas | The view's tablets get their next versions too | None |
| A commit without them: a file load, a two-phase load, an older loader, a view tablet without a majority, an expression that fails | Its versions become a gap | A replica of the base tablet aggregates the gap |
| `CREATE`, recover, overwrite | A new view partition has every version as a gap | The same |
| Revert, `DELETE` | The removal is pending | Negative deltas; with `MIN`, `MAX` or a sketch, a new view partition |
| Drop, truncate, expiry, purge, recovery of the coordinators | The view partition is dropped | It is created again if the base partition remains |

One leader task plans all repairs. A repair commits as a load into the view, and changes the coverage in the same entry if the
coverage from which it was planned still holds. So a duplicate or late repair is harmless.

## The representation

- A view's rows are a hidden table with the base table's partition keys, routed by bucket. So placement, prepares, publishing,
  repair, moves, merges and scans apply unchanged.
- Its definition is part of the base table's descriptor, and so follows a rename, a swap, a drop and a recovery. A loader
  that has the table has its views.
- A view's rows need not have distinct keys, because queries always group again. So combining rows is an optimization
  everywhere, and a sum that might overflow simply stays apart.
- A base segment carries its deltas through the load path, with the number of rows that they stand for. A load claims to cover
  a view only if those add up to its row count. So a path that drops deltas makes a gap and no wrong answer.

Options that lost on paper:

| Option | Why not |
|---|---|
| Gaps as sets of transactions, hidden by removals | A backfill could not advance tablet by tablet, and a day has 4,096 tablets of 10 GB |
| The covered versions instead of the gaps | Every commit would rewrite them, and every snapshot would carry them |
| Deltas as ordinary table writes of the transaction | A table write that fails aborts its load |
| View partitions that follow theirs into the recycle bin | A second life cycle for data that can be computed again |

## The rewrite

It works on the typed physical plan, in which literals are bound, so conditions compare exactly and partitions are known. It
replaces one table below the projections, filters and joins of an aggregate by the view's rows, and each aggregate by one over
their measures. Uncovered base rows are aggregated into the same columns, and united with the view's below the joins. The scans
of repairs use that same translation.

## What the tests found

`ViewDifferentialTest` compares random queries with and without the rewrite on real processes, between random changes. It found
nothing, and fails, as the verifier does, if repairs add the removed rows instead of subtracting them. The simulation, which checks the invariant on every table of its other clients, found two faults in its first 120 seeds:

| Fault | Cause | Fix |
|---|---|---|
| A revert in a restored table subtracted the rows of other loads | Restored loads have negative transaction IDs, and the complement of a set started at 0 | The complement covers all IDs |
| A view stayed incomplete | One lost response left its repair running for the fixed timeout of an hour | The timeout follows the repair's rows, and doubles after each expiry |

## Query cost

The query is one store's top 100 products. Each of 48 stores has 120,000 groups, and 20 pushes a second add 2,000 rows each. The
figure is the CPU time of three nodes and a coordinator per query, with the pushes but without the compiler. The machine was
oversubscribed 3 to 9 times throughout, so only the large ratios are reliable.

| Design | ms per query |
|---|--:|
| The replica aggregates all of the store's rows | 54 to 64 |
| It keeps the highest totals, and adds later versions (91a5de21) | 4.3 in the best run, 5.2 in the last, and up to 12 in others |

The first row was meant to be the second: a cached version made the scan select *no* version of each older combined segment, which
was refused as a cut through it, so every query silently read all rows again. The test had passed, because its segments were too
young to be combined. `cinder_view_top_groups_total` now shows the hit rate, which was 99% in the last run.

Caching all totals, as first planned, needs 16 bytes for each of 552 million groups, or 550 MB per tablet, and a pass over 120,000
totals per query. The cache instead keeps ten times the limit, in about 50 KB per store, with an upper bound on all other groups. A
query is answered while its last total exceeds that bound, which grows by the largest addition to an omitted group.

In the best run, the receiving node's planning and merging took 1.7 ms, the replica's scan 1.1 ms, and the event loops and HTTP the
rest. The rewrite was a sixth of the receiver's share.

On 48 machines of two cores, before the cache, 1,000 queries a second had a p50 of 33 ms and a p99 of 184 ms. 3,000 saturated the
cluster at 11 ms of CPU time and 450 KB of traffic per query, because all groups travelled.

With the same rows, a query costs 1.15 times as much on 16 nodes as on 4, and 38 times less than without the rewrite.

## Push cost

The three views are store and product, store and hour, and category. The targets are 1.5 times the CPU time and 1.25 times the p99.

| Cluster | Buckets | CPU time | p99 after the last byte |
|---|--:|--:|--:|
| 4 nodes on one machine, 45 MB/s, with settling | 16 | 1.66x | 1.31x |
| 3 nodes on one machine, 66 MB/s, with settling; a run of only 20 s | 1 | 2.4x | Not recorded |
| 48 machines, 170 MB/s, before the views shared their nodes | 16 | About 1.5x | 1.10x |

Each is one run, and the CPU time on 48 machines is an estimate that leaves out the concurrent queries. In the first, the added cores were 0.21 for merges, 0.07 for the event loops, 0.06 for the loaders and 0.08 for
logs and copies. So merges dominate, and the loaders' aggregation is cheap: 38% on top of parsing and encoding, half of it to sort and
encode the deltas. Store and product hardly combine until a tablet holds minutes of rows, so the first merges only copy.

A fan-in of 16 instead of 4 for combining merges halved their cost while pushes ran (0.33 to 0.16 cores). The final merge took the
difference back in so short a run (58.6 against 60.0 CPU-seconds), and scans read more rows meanwhile, so it was not kept. It should
gain on a tablet that receives loads all day.

Views with the same buckets use the same nodes, so a load sends 48 requests for two views of 16 buckets, instead of about 85 on 240 nodes.
That figure is computed, not measured.

## What exists

- `CREATE`, `DROP` and `SHOW MATERIALIZED VIEWS`, with filters, key expressions, `COUNT`, `SUM`, `AVG`, `MIN`, `MAX` and
  `APPROX_COUNT_DISTINCT`.
- Deltas as further manifests of the commits of pushes, `INSERT` and Kafka batches. All other loads leave gaps.
- The rewrite, also below joins and for aligned time ranges, with its reasons in `EXPLAIN`, and a fallback to the table.
- Backfills, negative deltas and rebuilds.
- Cached top groups for a query of one tablet.
- The invariant in the simulation, with the defect `NO_VIEW_GAPS`, and in the verifier.

## What remains

1. **The 2 ms per query is not reached, and was never measured on a quiet machine or with all 4,600 stores.** The fixed costs of
   planning and messages are most of it now. A snapshot also carries the base table's versions, which a covered query does not need.
2. **The cache misses if a store is not asked for about five seconds,** because merges then combine its version with later ones.
   A miss costs 30 to 50 ms here. So do a hedged scan and a failover, whose replica has no entry. Top-N queries over several
   partitions, or with a join, have no cache.
3. **A removal sends all queries of its table to the base rows** until each view partition is repaired, which one node does for
   one partition per 250 ms at best. At 5,000 queries a second, that is an overload. A revert should mark only the partitions of
   its loads, and a `DELETE` should compute its negative deltas in its counting pass and commit them with the removal.
4. **Views have not run on 240 machines, nor at 667 pushes a second.** Each view tablet then gets 667 versions and 3.6 million rows a second. The tablet of the
   largest store gets about three times as many rows, and nothing spreads it yet. If merges fall behind, each load waits a second
   and then leaves a gap.
5. **The second design,** with deltas that are stored beside the base segment and sent on without a wait, is not built. A base segment
   already carries its deltas, and the coverage is independent of how they travel. It needs a commit that assigns view versions
   without acknowledgements, and replicas that fetch a missing version from the base tablet.
6. File loads, two-phase loads and SQL transactions compute no deltas. Their repair reads the rows a second time, and is not paced beside pushes.
7. A backup omits views. A string column that a view reads cannot be widened. An overwrite, a recovery and a purge rebuild.
8. The console does not show views.
