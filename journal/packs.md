# Packs: a live day without a merge

## Problem

Every row was merged once while its partition was live. With the copies of the result, that took over a third of the CPU time of
ingest, and a finished partition is rewritten by bucket anyway. [The first attempt](write-once.md) kept the merge, because a node
cannot have heap, files and checkpoint entries for the 2.2 million segments of a day at 667 pushes a second.

Before this change, ingest was 7% slower than in 0.3.0. One profiled pair on four nodes spread that over merges (2.0 to 2.3 ms per MB),
their copies (0.65 to 0.83), the compilers and the coordinators. One cause was a plain fault: two defaults of `FileConfig` had been
exchanged, so parts below 2 MB still passed through the log, and merges wrote 256 KB at a time.

## Options

| Option | Result |
|---|---|
| Merge a tablet when it is full, after about 25 minutes | Not built. It bounds the count, but the rewrite is then a second pass. |
| A file per prepare, and an index of many files | Not built. Each file still costs heap, an inode and a directory sync. |
| Copy many loads into one file | Not built. It writes every byte twice. |
| **Append to one file per tablet, and add a directory when it is full** | Chosen (2e3f9f99). |
| Checkpoints that write only what changed | Not needed: a day has 7,400 packs, where the merges left 41,000 segments. |

Each appended page ends with its own checksum, as a section of a segment does. So the directory makes the file a valid segment without
row groups, and the scrub, repair, moves and relocation handle it unchanged. Only opening a rowset knows about members.

Three things needed care.

- **Aborted loads** stay in the file as pages without a version. A purge rewrites a pack that has one of a closed transaction,
  because a retry's rows equal those that it erases.
- **Each replica ends its packs at other versions.** So a merged rowset replaces a pack in part, and a peer that lacks a few versions
  gets their members, not the pack.
- **A file from before a restart gets no directory.** Its loads stay separate rowsets, at most 128 MiB for each tablet that was receiving
  loads. That avoids truncating a file to which a checkpoint may refer.

`LiveDayTest` runs the whole count with one row in each segment. For 2,162,688 segments in 176 tablets, the simulated node had 7,392
packs and a checkpoint of 1.05 MB. It restarted in 0.43 s of CPU time, and a peer copied everything in 12 s. Finding the members
for one key in all tablets took 587 ms after the restart, and 34 ms the second time. Backups and purges were not run at that count.

## When to merge after all

A query pays for each segment that it reads. These are CPU ms per query on three nodes of a busy machine, for 76 million rows in 2,178
segments, and after their merge into 24. The merged layout is that of earlier releases. Each cell is one run of 9 to 300 queries.

| Query on the live day | In packs | Merged |
|---|--:|--:|
| One receipt, by the hash key | **5.5** | 70 |
| A small store in a random minute | 13 | 7.4 |
| The ten highest receipt IDs | 31 | 19 |
| A small store's top products of the day | **159** | 20 |
| Totals by category | 601 | 518 |

A gateway's receipt IDs are consecutive, so the bounds of the members find a receipt. A merge mixes the IDs of many pushes, and
leaves only the hash index with its false positives.

The fourth row is the price: 64 µs for each segment. A fixed delay would make such tables eight times slower to query for a whole day,
to save CPU time that their cluster has. So a replica counts the segments that scans open, and merges once they have cost as much as
the merge. Tables whose dashboards use views or bounds are never merged, and the others are within seconds.

**Not built: a key filter for each pack.** Random keys, such as UUIDs, have no useful bounds, so their lookups read each member's index until
they have paid for the merge. A transposed index would save those reads, but not the false positives, which are 0.4 to 2% of all rows.
By estimate it would only equal the merged layout.

**Wrong guess:** that the claims of ordinary merges would also divide a pass among the replicas. On 24 nodes they merged each row 1.26
to 1.35 times. Now the replica that starts a pass keeps it. That gives 1.00 on four and eight nodes, but still 1.09 to 1.33 on 24, where the passes
also last 20 s longer. A log of all merges and copies later showed why. With 24 nodes on one disk, the copy of a result took over 15 s, and so outlasted the
claim's limit of 20 s. The replica then merged the rows that it was copying, and its peers copied that result too. A pass now waits while its replica copies a merge. One run of 15 GB
in pushes of 10 MB on 24 nodes then gave 1.00.

## Against 0.3.0

24 nodes and 3 coordinators ran on an idle machine with 32 EPYC cores without AVX-512. Both clusters first took pushes of 25 KB to 50 MB for 35
to 40 s. They then took turns with 15 GB in pushes of 1 to 50 MB, from the same benchmark. The new side includes the faster row path. Cells are MB per CPU-second, in the order of the runs.

| Build | 0.3.0 | While loads arrive | With the deferred merges |
|---|---|---|---|
| Plain, soon after eafb44b6 | 107, 114 | 168, 198 | 94, 107 |
| Plain, with the later row path and tablet choice | 110, 105, 119 | **200, 206, 222** | 108, 112, 117 |
| TLS, 39b5ff87 | 72, 76, 84 | 138, 149, 172 | 79, 86, 97 |

The targets were 2.4 times while loads arrive, and 2 times with TLS and all merges. **Both are missed,** at 1.8 to 2.0 and 1.1 times. Stored bytes after the merges were equal, and store
queries took 0 to 13% longer in the plain runs. Receipt lookups on the merged table took 13 to 18 ms, against 12 to 15.

A profile of the first row had 4.3 ms per MB, where the target is 3.7: the row path 2.36, the nodes' event loops 0.77, HTTP 0.31, pack files 0.29,
the nodes' compilers 0.11 and the coordinators 0.47. The benchmark counted 5.3, with the seconds in which it waits and polls.

Deferring a merge does not make it cheaper. The pass costs 4 to 5 ms per MB here, with code that is still being compiled and 14 s or more of waiting. In
a local profile, half of it was the merge, and most of the rest was copying its result to two peers. The repeated merges
above add to that. Twice the old rate leaves about
1 ms per MB for that pass, so only a day without any could reach it. The benchmark counts this local pass, and not the rewrite by bucket that usually replaces it.

## The transfer path

Profiles of 24 nodes before the next two changes, in ms per input MB:

| Stage | 0.3.0 on another machine | Now | Limit |
|---|--:|--:|--:|
| Send | 0.46 | 0.21 | 0.23 for twice the bytes |
| Receive | 0.29 | 0.14 | 0.10 for twice the bytes |
| Write and sync | 0.40 | 0.29 | 0.04 |
| The rest of the nodes' event loops | 0.43 | 0.42 | 0.04 |

**Not built: native buffers from the socket to the disk.** The three copies and the zeroing of each frame are 0.14 ms of about 5. Removing them needs
manual lifetimes for the buffers of every request, where a mistake corrupts stored rows.

**A tablet with a replica on the loader** (0084d264) saves one of three transfers. Always preferring it would put a whole table on
five nodes if clients use one. Limits by the loader's share of the transaction IDs, or of the tablet's versions, fail for a table among busy
others and for three loaders with a common tablet. So the loader compares the tablet's version with the mean, from a snapshot that it repeats
when needed. In a model with 24 nodes, over 90% of the loads are then local, and no tablet exceeds 1.5 times the mean. Its gain in CPU time,
about 0.12 ms per MB by the table above, was not measured by itself.

**BoringSSL** serves the HTTP port (8703d776). With it on all ports, one pair at the same time on a busy machine gave 81 against 71 MB per
CPU-second. The profiles showed no gain on internal connections, and there it would refuse peers with P-521 keys, so those keep the JDK.
Netty's default allocator then spent 0.28 ms per MB on buffers for the decrypted records, 0.22 with larger caches, and its pooled one 0.07.

**The log seemed to write 810 KB for each push of 64 KB** on 48 machines. Files were filled with zeros in writes of 256 KB, and Linux sizes cached
pages by such a write, and counts a whole page when part of it changes. With writes of 16 KB, one local pair counted 77 against 138 KB.

## Late rows

A push of 1 MB with rows in 400 partitions cost 106 ms against 43 without, on a busy machine. The nodes' 58 further ms are 48 µs for each
of 1,200 replicas: 31 in the event loops, 18 in merges and their copies, and the rest in the log, the encoder and GC. The profile is
flat, and mostly cache misses in maps. Two needless scans, of a replica's rowsets and of a table's tablets, had 7.5 ms, and are removed.

**The target of 1.5 is still missed:** a later run gave 79 against 35 ms, or 2.2 times, of which compilers inflate both. The target leaves under 20 µs for a partition with all its replicas, so late rows would have to share one tablet.
Dropping, truncating and expiring a partition, views and backups all rely on a tablet having the rows of only one.

## Short runs are slower

`cinder compare` loads about 1 GB, and counts the deferred merges. There, this release costs more than 0.3.0. In the published runs, other
engines ran beside it, so both releases then ran at the same time, each on 8 vCPUs of one machine. Cells are MB per CPU-second.

| Run | Build | CSV, 1 MB | JSON, 10 MB |
|---|---|--:|--:|
| First | 0.3.0 | 53 | 144 |
| | 5fbd846e | 43 | 131 |
| Second | 5fbd846e | 37 | 80 |
| | With the coordinators' JVM flags of 0.3.0 | 36 | 90 |

So the loss is real, and the coordinators' deeper inlining does not explain it for CSV. Equal builds differed by up to 40% between the two runs. [A later profile](jvm-settings.md#short-runs-and-cold-nodes-in-040)
showed that this noise had misled us: the inlining was one of the causes.
