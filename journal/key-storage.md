# Storage of key tables

## Problem

A key's row is its highest change by sequence, version and position, among the loads that are not reverted. Storage had to apply that
at any snapshot of the last day, on replicas that merge, restart and repair independently, without making a load wait for a publish.
The target was 500,000 changes a second into a billion keys on 24 nodes of two cores. One node then holds 125 million rows, and resolves
62,500 changes a second. That leaves 32 µs of CPU for each.

## Design

The package comment of `storage.key` specifies it (a84d7304). Merge on read is always right, and everything else only saves its work.

| Question | Options | Choice |
|---|---|---|
| What does a read do with unresolved loads? | Wait for the resolver, which was the plan. Or probe them itself. | It probes, by a join in which each side skips to the other's next key. Waiting would stop all three replicas at once after a revert or a file load, and lookups would wait for a whole tablet. The same code serves earlier snapshots and tablets without memory. |
| Where is the index? | Section pages, as planned. Or a further chunk in each row group. | The chunk. A writer holds its section pages until the end, which is 400 MB for a merge of 40 million rows. |
| How does a merged segment get its vector? | Translate row numbers. Or record the merge's version in the footer, and probe the later loads again. | The stamp. It also serves repaired segments and restarts, so vectors need no checkpoint. |
| How do old rows know when they were superseded? | A column `_superseded_at`. Or nothing but the stamp. | The stamp. A revert would void the column, and history expires by dropping whole segments. Earlier snapshots pay for that. |
| Who merges? | One replica, whose peers fetch the result. Or each. | Each. A day of history is 40 times the live rows at the target. A merge keeps it by reference, and a fetch would copy it. |
| What does a backup copy? | All rows, with reuse by row count. Or the winners. | The winners, for the same ratio. A changed tablet is copied again, and restored loads cannot be reverted. |
| When is a winning tombstone dropped? | In a merge of all versions from 1, which repair then installs only as a whole. Or never. | Never. Then any mix of rowsets is right, and repair has no rule of its own. Tombstones get their own segments, which scans skip. |

Only the chosen options were built; the others lost on these counter-examples and estimates.

A stamp first named reverted transactions. That was wrong: a purge makes the coordinators forget a revert, which would validate a stamp
from before it, and hide the rows that the revert had brought back. A rowset now records the reverts whose rows it has erased.

## Measurements

One node with two cores, one replica and three tablets got that node's share of the target: 50 pushes a second of 1,250 changes, with
Zipf keys, 10% deletions and late sequences. It also parsed all of them, which is three times its share. Each figure is one run, on a
machine with a load average of 30 to 80 on 32 cores. The driver checked no answers; the simulation and `cinder verify` do.

| 62,500 changes a second | Push p50 / p99, ms | CPU per change, with merges | Rewrites per change |
|---|---|--:|--:|
| 20 million keys, 30 s | 17 / 59 | 10.7 µs | 3.0 |
| 100 million keys, 45 s, with 20 lookups a second | 15 / 90 | 15.0 µs | 3.0 |
| The same without lookups, 30 s, with files above 8 MB evicted from the page cache every 0.1 s | 18 / 56 | 20.8 µs | 2.6 |
| 24 million uniform keys, 30 s, with scans | 12 / 47 | 18.0 µs | 6.6 |

The Zipf runs were too short to rewrite the oldest segments, so a steady state costs more. The evicted run read 37 GB, or 20 KB for each
change, mostly by the kernel's read-ahead. The disk is virtual, and its host may have cached those bytes.

| Where the CPU goes, at 100 million keys | Share |
|---|--:|
| Resolution, of which reading pages is 14 points | 32% |
| Event loops and sockets | 26% |
| Merges | 13% |
| The compiler and the collector | 11% |
| Parsing, encoding, the log and lookups | 18% |

The limit for resolution is about one cached read of 1.3 KB for each change, or 2 µs. It takes 4.8.

Scan threads, in CPU ms for each query during those loads. The append-only table has 24 million rows, and the key table 22.7 million live
ones. The ranges are three rounds at different points between two rewrites, with 11% to 17% more rows scanned than live.

| Query | Append-only | Key table | Ratio for equal rows; the target is 1.5 |
|---|--:|--:|--:|
| A sum | 98–104 | 116–154 | 1.25–1.56 |
| A sum by a string | 114–131 | 132–195 | 1.22–1.57 |
| A sum of 2% of the rows | 48–57 | 71–87 | 1.56–1.66 |

The filtered column follows the key, so block bounds skip a third of the append-only table, and nothing of the newer segments.
The first two rounds also had the duplicate merges described below.

At 100 million keys, a sum took 0.6 CPU-seconds, and 1.8 at a snapshot of 1,500 loads earlier. After a revert, the first measured one took
1.5. After a restart, lookups were answered at once, and the vectors were complete after 22 s at a load average of 250. With a heap of
150 MB, in which not all vectors fit, the count and the sum were the same, loads continued, and one scan took 50 s on that busy machine.

`bench keys` then ran on three nodes with two disks each, 6 million keys and a history of 8 s. During its 10,000 changes a second, one node
was killed and rebuilt from empty disks, and a fourth was added. All 301 answers were right.

## An index larger than memory

`bench keys` sent 20,000 changes a second for 40 s to 30 million keys on one node with three cores, at a load average above 100. Their filters take
45 MB. A heap of 256 MB caches at most 20 MB of indexes, and in that run files above 4 MB were also evicted from the page cache every 0.2 s. Each
column is one run, and all 803 answers of each were right.

| | Heap of 3 GB | 256 MB, with eviction |
|---|--:|--:|
| Push p50 / p99, ms | 31 / 136 | 24 / 124 |
| Lookup p50 / p99, ms | 28 / 177 | 28 / 739 |
| Median scan, s | 0.9 | 3.2 |
| Changes per CPU-second, with the queries | 19,200 | 13,500 |
| Read from the disk since the start, GB | 2.1 | 14.6 |

The host of the virtual disk may have cached those bytes, so a disk with slow seeks would cost more.

## What each change gained

| Change | Before | After |
|---|---|---|
| Key ranges in up to 8 threads (46d32438) | Evicted index: 53,000 changes a second, p99 6.5 s, at a load average of 149 | 62,400, p99 56 ms, at 83. The loads differ too much to give the gain a number. |
| Resolve each load while a tablet is read, and separate tombstones sooner (76177805) | Filtered scan 2.1–2.7x; a quarter of it repeated the resolver's reads | 1.6–1.8x, and 3.1x in one round |
| Merge unresolved loads during a long pass (76177805) | The first 25 s after a restart: p99 4.4 s | 3.2 s |
| Workers kept for the merges of loads | With scans: p99 1.2 s for uniform keys. After a restart: 3.2 s | 76 ms for Zipf keys. 1.8 s |
| Moving only the hidden rows of a batch (46d32438) | Not measured by itself | 4% of a scan |

## Wrong guesses

- Resolving only when a merge is due saves about a fifth of the CPU, and looked free because reads never wait. But each scan then did the
  work again. A tablet that is being read now resolves at once.
- Running merges were tracked by the identity of their rowsets. A rowset whose small segment moved to another file was merged twice, and
  the hidden duplicates made scans of a large segment test every row's version. A profile showed it; no answer was wrong.
- A backup whose snapshot a purge had erased retried forever. The simulation found it.
- Erasure took the start of the history as final, but a recovery of the coordinators can go back before it. In an independent test, one of
  2,000 rows remained, without an error. The record of an erasure now has its epoch and version, and reads fail if that version was lost.
- Neighbors merged only five at a time, so rowsets stopped at a fifth of their size limit. `KeyCompactionPolicyTest` showed that. With
  uniform keys, its model of a 40-million-key tablet now has at most 44 rowsets in eight hours, and rewrites 8.4 rows for each change.

## Limits

- A revert or a restart rebuilds all vectors of a tablet, from every row that is newer than its oldest stamp. A revert of an old load also
  voids the later stamps, so that history is read and rewritten.
- A file load is resolved after its commit, and scans are slower until then.
- Merges rewrite segments whose keys do not overlap. Filling 100 million ascending keys took 2.6 µs for each, against 0.4 in an append-only table.
- A lookup decodes whole chunks of the winner's row group.
