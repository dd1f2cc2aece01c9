# Splits of key tablets

## Problem

The bucket count of a key table was fixed at `CREATE TABLE`. Too few buckets give tablets that take hours to rebuild, and too many make each
push wait for every node. A split has to keep the history of each key, because reverts and earlier snapshots read it, and it must not abort a
prepared load, whose segments were routed by the old layout. A Flink sink always has one open.

## Options

Only the last was built (db639443). The others lost on these counter-examples and estimates.

| Option | Problem |
|---|---|
| One log entry, after which both halves share the files, and open loads commit to both | A prepared part exists under one tablet's ID. Once the other half moves, no replica can confirm it. Both halves also stay on the same nodes. |
| Rewrite the rows into a bucket set, as for finished partitions | A key's rows would be in two tablets, and resolution reads one. |
| Fill a staged partition with twice the buckets, and swap it in | It copies the table twice, loads write three times meanwhile, and the old partition's stay in the recycle bin would decide how long reverts work. |
| New tablets follow only by pulling versions | After the switch, a load with the old layout needs a version in the new tablet that maps to another one in the old. |
| **New tablets have their sources' versions: new loads write to both, and repair pulls the rest** | Twice the writes during the copy, and twice the disk space until the history expires |

The package comment of `coordinator.split` has the protocol and its invariant. Four choices kept it small:

- **Buckets are remainders of the hash.** With ranges, doubling moves every tablet's index, on which versions, their history, file loads and
  restores depend. With remainders, the new tablets are appended.
- **A segment states its own buckets,** as one hash and the greatest common divisor of its differences from the others. The router sends it
  to every tablet that may have its rows, so no loader needs to know with which count it was encoded.
- **Rows of the other half count as superseded.** Merges move them to history segments, and the existing rule for erasure protects the
  queries and backups that still have the old layout.
- **The replica asks the coordinators after each pull** whether the split still runs. A bound on versions in the assignment would not do,
  because the source keeps merging them with newer ones.

The first plan started a split at the size on disk. That does not fall until the history expires, so it would have split again at once.
Replicas now report their live rows, with the bucket count for which they counted them.

## Splits under load

`cinder bench keys` with 6 million keys and a small tablet target, three nodes on four cores of a busy machine, one run each. Every answer was
right.

| Buckets | Scan p50 | Push p99 |
|---|---|---|
| No split | 92 ms | 313 ms |
| One split | 535 ms | 537 ms |
| 3 to 12, two runs | 0.86 s and 17 s | 0.27 s and 13 s |
| 1 to 16 | 31 s, and one scan failed | 1.7 s |

The last run took 8 GB of disk space, and 720 MB once the history had expired. The slow scans read replicas without delete vectors, and each
split copied the rows that the previous one had hidden. Three changes followed:

- A split ends only once every live replica of its targets has reported a live size, and so has its vectors.
- The vectors of the previous bucket count stay usable for scans from before the split.
- While a split is in the history, the next one starts only if its copies take less than 1% of the free space.

## Limits

- A table with partitions is not split. A file load needs one bucket count for all partitions, so all would have to double for the largest.
- All tablets double together. One hot value of the hash columns still makes one large tablet.
- File loads that overlap without a pause keep a split from ending.
- A started split cannot be cancelled, and binding records stay until its copy has ended.
