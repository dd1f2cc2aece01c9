# Shared tablets: a push that costs the same on any number of buckets and nodes

## Problem

In 0.1.0 a push was split by bucket. On 24 nodes, 1 to 50 MB pushes cost 33, 29 and 19 MB per CPU-second with 8, 32 and 1,024
buckets, and on 240 nodes a push would wait for 96 to 240 fsyncs. A 4 MB chunk became segments of 38 to 1,200 rows, which took
three or four merges to reach a useful size.

## Options

| Design | A push waits for | Merges per row | Lookup by hash key | New protocol |
|---|---|---|---|---|
| Tablet groups: a few tablets per partition, each with a range of buckets | 3 nodes per group | 2 or more | One node | Splits |
| Ingest tablets: one tablet per push, shuffled into the buckets later | 3 nodes | The shuffle, then those of the buckets | One node, and every ingest tablet | A commit that moves rows |
| One tablet per push, with the bucket as the leading sort key | 3 nodes | 1 | Every tablet; one run per segment | None |
| **One tablet per push, with an index of the hash key in each segment** | 3 nodes | 1 | Every tablet; one page per segment | None |

The leading bucket was my first plan. Arithmetic ended it: a merge of 128 pushes has 15 million rows, so with 1,024 buckets each
sorted run has 15,000, and a query for one store reads a block in 15 for ever. Every row group also spans the whole key range,
so key bounds in the footer would prune nothing. Sorting by the user's key alone and indexing the hash key serves both queries.

## Measurements

24 nodes and 3 coordinators on one 32-vCPU machine, 12 clients, 20 GB of 1 to 50 MB pushes per row, commit 4deb488. They are single
runs in this order on one cluster, so the JIT's share falls from row to row: 36, 24, 13, 25 and 24 CPU-seconds.

| Table | MB per CPU-second | Push p99 ms | Rewrites | Receipt lookup ms |
|---|--:|--:|--:|--:|
| Shared, 32 buckets | 102 | 174 | 1.08 | 8.4 |
| Shared, 1,024 buckets | 107 | 189 | 1.07 | 8.4 |
| Shared, 8 buckets | 117 | 133 | 1.17 | 10.2 |
| 8 tablet groups | 65 | 255 | 2.33 | 22.7 |
| Shared, 32 buckets, late rows in 30 partitions | 89 | 182 | 1.02 | 9.8 |

The row for tablet groups is `--buckets 8 --tablet-per-bucket`. That is their whole write path, with the same merges, but without the
leading bucket column, the splits and the merged dictionaries; its lookup is therefore too slow, and its merges too
costly by an estimated quarter. That design stays available as `"shared_tablets" = "false"`, because its lookups ask one node.

The layout and the [merged dictionaries](compaction.md#cheaper-merges) alone, with the old merge policy, gained only 1.2x on 6 nodes
(81 against 67 MB per CPU-second; ranges 77-84 and 59-70 in three alternating runs). Rows were still rewritten 1.9 to 2.0 times. The rest
came from [the policy](compaction.md#fewer-merges).

## Ingest tablets

The prototype is 0d8b17c1, removed in 75bcfd47. A push commits to one tablet. In place of that tablet's first merge, one replica sorts
batches of 512 Ki rows by bucket, and commits them to a table with a tablet per bucket. It omits the atomic removal from the ingest
tablet, and the query that reads both. Three alternating runs on 8 nodes and 32 vCPUs pushed 12.6 GB each into 32 buckets, after 4 GB of warm-up.

| Design | MB per CPU-second | Push p99 ms | Rewrites |
|---|---|---|---|
| Shared tablets | 95, 107, 106 | 179, 175, 206 | 0.99, 1.00, 0.99 |
| Ingest tablets | 68, 66, 71 | 364, 480, 589 | 2.00, 2.02, 1.98 |

In every run, the two tables together had the same row count and sum. The shuffle cuts its rows into segments of a bucket each, which
need another merge; with 1,024 buckets they would be 32 times smaller. The prototype sends each shuffle in one write, which
probably explains its p99. Its queries were not timed, because it had lost on CPU time alone.

## Costs

- A lookup by hash key asks every node that has rows of the partition. On 240 nodes that is up to 240 requests instead of one.
- The index takes `2 log2(buckets)` bits per distinct key and row group. Stored bytes still fell, from 0.180 to 0.173 of the input with 32
  buckets and 0.177 with 1,024, because sorted runs are longer.
- A tablet's data no longer follows from the bucket function, so a later unique-key table needs a tablet per bucket.

## What failed or was dropped

- Fewer tablets than buckets would have fixed an unpartitioned table to the nodes of its first day. Keeping all tablets, and writing to a moving
  window of them, needed no change of placement, and lets existing partitions switch in place.
- Preferring a tablet on the loader saves one network copy. But if all gateways use one node, that node gets a third of the cluster's bytes.
