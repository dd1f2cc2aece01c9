# A segment store for several large disks

## Problem

A node reaches 10 TB in about two months, on several disks. Release 0.1.0 had one data directory, visited every file on the
event loop twice a second, never evicted a footer, and restarted its scrub with the process. Files were kept alive by
paired calls in a dozen classes, so none of this could be changed locally.

## What belongs to a disk

| Option | Outcome |
|---|---|
| One engine per disk; a replica has one disk | Rejected on paper. A disk that returns after a transient failure may hold the last copy of old versions while another has the new ones, so replicas must be able to span disks anyway. |
| One checkpoint for the node | Rejected on paper. Its disk would cost every replica. |
| A rowset has one disk, and each disk its own log and checkpoint | Chosen. |

A failed disk then needs no new recovery path: its rowsets are masked like corrupt ones, and repair replaces them. Three
rules had to be added:

- Inputs stay in their checkpoint until a result on another disk is durable. Otherwise a power loss keeps neither.
- A new cluster epoch discards versions only on the disks that are still in the old one.
- A disk fails only while another works, and time is counted in probes. Otherwise a stalled machine fails all of them.

`SeveralDisksTest` fails if any one of them is removed.

## Placement

Rendezvous hashing (efb77ac) needs no state, which suits a prepare that precedes its tablet's assignment. It assumed many
tablets. On a real node with three disks, one table put 0, 3.3 and 6.1 MB on them. Weighted round-robin (5cad399) remembers
its recent choices instead, and gives equal disks equal counts.

## Measurements

One node with a 512 MB heap, 4,000 replicas and 120,000 files of 71.6 MB (8.6 TB). The files were links to one real
segment, listed in a generated checkpoint. CPU is thread time in percent of a core, from single runs on a saturated
machine, within a minute of the start. Heap is the live size after a full collection.

| Measure | 0.1.0 | Now |
|---|---|---|
| Event loop, idle | 4.5% | 0.71% (0.63% without data) |
| Event loop, 2 pushes a second | 4.4% | 1.6% |
| Heap per TB, without footers | 3.9 MB | 3.9 MB, or 290 bytes per segment |
| Footers | 126 MB per TB (an earlier measurement), never evicted | At most 8% of the heap |
| Scrub | 12 MB/s | 37 MB/s, so 2.7 days; 0.9% of a core, from the page cache |

With 70 pushes over 1,825 partitions on three such nodes, `COUNT(*)` over 240,900 segments was exact. The footer cache
then held 34 MB, and the heap 143 MB. Version tables are not cached by the store.

On three nodes with three disks each and 9 MB of data:

| Fault | Reported | Repaired |
|---|---|---|
| The data files of one disk are deleted | 3.7 s (checked every 10 s) | 5.8 s |
| The directory of one disk is replaced by a file, during pushes | 10.6 s | 11.9 s; no push failed |

An empty, idle node uses 2.3% of a core after 30 s, 1.2% after 2 minutes and 0.74% after 4. That misses the target of 0.5%.
The last figure is 0.29% for the event loop, 0.18% for G1's refinement thread and 0.13% for the compiler.

## One rowset per file

The 3.9 MB per TB were too good: merges of 2.6 and 5.2 MB pushes gave segments of 15 and 20 MB, and each is its own rowset.
The repetition had 1,400 replicas with 86, then 240, rowsets of one file. The difference gives the heap per file:

| Change | Bytes per file | MB per TB with 30 MB segments |
|---|--:|--:|
| None | 535 | 17.8 |
| Recovery releases the decoded checkpoint; estimated from the class histogram | 350 | 11.7 |
| The counters and the first tablet ID of a file are fields | 284 | 9.5 |

A full tablet of 10 GB has at most about 280 segments, so 30 MB is typical of a node with large tables. Tablets of a few
gigabytes keep their first segments, and miss the target. Meeting it there needs packed arrays instead of objects.

The search for deleted files still lists the directory every 10 s while it changes: 1.5% of a core in a worker at 120,000
files. A probe that took 9 s counted as a success, so such a disk was never failed. It must now end within its interval.

## What failed

- Looking for deleted files first cost 3.8% of a core in a worker, nearly what the event loop had saved. Not sorting the
  names left 1.5%. An idle node skips the listing, because the directory's modification time is unchanged.
- Measuring free space only every 5 s while idle let a file load start on a disk that something else had just filled. It
  would have saved 0.04%.
- Removing the publish subscriber's five idle wake-ups a second gained nothing measurable: 0.64% against 0.63%.
- The compactor kept every recovered replica as a candidate. Dropping the settled ones took the event loop from 1.8% to 0.71%.
- A first draft gave a file load a new index when its staging disk failed. A missing piece means a bucket without rows, so
  that would have lost rows silently. The index now outlives the file.

## Scans of a stalled disk

Scans read all disks from one pool, so one stalled disk blocked them all.

| Option | Outcome |
|---|---|
| A limit on the tasks per disk | Rejected on paper: a scan of all disks holds a permit of each while it waits for one |
| Separate tasks for each disk | Rejected on paper: each has its own groups and hash tables |
| A task ends its time slice when its disk is exhausted, and continues in the workers of the next | Chosen. One disk needs no further hand-over |

A real node had three tmpfs disks. A file lease blocked the `open` of one data file, on which 12 queries then waited. Three
queries of the other disks had no answer after 5 s before the change, and took 0.3 to 0.8 s after it, on a saturated machine.
With that disk full, all 45 pushes succeeded, and the counts were exact after a restart. My first runs proved nothing:
placement by free space had left the small disk empty.

## The start of a large node

Thread CPU seconds of recovery alone, in three alternating cold JVMs. The 336,000 files were links to seven cached inodes.

| Phase | Opening each file for its size | One `stat`, and no `String.format` |
|---|---|---|
| Decode the checkpoint | 0.24, 0.17, 0.16 | 0.23, 0.17, 0.16 |
| List the directory | 3.37, 3.49, 4.08 | 2.16, 1.88, 2.38 |
| Restore the rowsets | 0.39, 0.53, 0.44 | 0.38, 0.40, 0.37 |

The `stat` stays, because a node must not report the versions of a truncated file. Disks are listed in parallel.

## Limits

A replica that spans disks is scanned in the workers of its first. Merges, repairs and backups have slots per node, which a
slow disk can occupy.
Existing replicas do not move to an added disk. A checkpoint is still encoded whole, in a worker.
