# Tiering

## Problem

Three copies of the design target's rows fill 240 nodes of 10 TB in two months, and the user keeps 13. Backups stopped at 100,000 tablets, and read every
reused file again. The peers have lost data here because replicas decided by themselves which shared objects to delete.

`RemoteRange` states the invariants. As in the [rewrite by bucket](bucket-rewrite.md), the versions of the tablets stay, and only the place of
their rows changes. So snapshots, labels, reverts, deletes and views needed no new state.

## Decisions

Only the chosen options were built, so the others have no measurements of their own.

| Question | Chosen | Not chosen |
|---|---|---|
| What a move writes | The replica's segments, unchanged. Only tiny ones are merged. | A merge into large segments: [that pass](bucket-rewrite.md#results) costs 4 ms per input MB, twice the whole budget of a move. |
| The age of a row | Logged marks with a partition's versions, four for each `cooldown_ttl` | The end of the partition's period alone: it never comes for a table without partitions. A pause of the loads: late rows never stop. One time for each partition: it moves rows that are younger than the policy says. |
| Late rows | A further file, which replaces the tablet's last small ones. A purge uses the same task. | A new stripe for each partition with late rows |
| Waiting for the store | A read that misses throws, and the scan defers that row group and opens the next. | Blocking reads: an outage would hold the scan threads, and count as their backlog. Reading all of a scan's columns ahead: a selective filter would fetch columns that it never decodes. |
| The cache | Exactly the chunks that were read, in temporary files | Blocks of a fixed size, which multiply a lookup's bytes. A durable cache: a purge would have to trust old disks. |
| Hedges | Only once a probe finds the node stalled | The usual delay of milliseconds: each cold scan would run on three nodes, and make loads avoid them. |
| Leftovers | The log names each file first, and its writer deletes it. | Listing the bucket for unknown objects, which would take another cluster's or a lost epoch's for garbage |

## Results

One coordinator and three nodes shared four vCPUs of an overloaded machine with SeaweedFS 4.18, which they reached over HTTP through a relay that adds 30 ms.
The table is the benchmark's, with 19 million rows in 349 MB. Each figure is from one run.

| Query | Cold, ms | Requests | Warm, ms | Local, ms |
|---|--:|--:|--:|--:|
| One store's top products | 353 | 21 | 13.7 | 13.0 |
| One receipt | 174 | 6 | 8.8 | 7.3 |
| A sum | 950 | 337 | 16.9 | 18.9 |
| Totals by category | 747 | 343 | 61.7 | 58.7 |
| Six columns of all rows | 2,027 | 686 | 898 | 939 |

Six selective queries read from 1.1 to 4.6 MB from the store after a restart, each between 0.86 and 1.0 times what it had read from the disks before the move.
A first comparison showed 2.3 times for a receipt. It used two tables, whose Bloom filters had different false positives.

| Input | CPU seconds of the load, with its merge | Of the move | Share |
|---|--:|--:|--:|
| 2 GB | 20.0, 19.4 | 4.2, 4.3 | 21%, 22% |
| 6 GB | 77.3, 56.2 | 12.2, 9.5 | 16%, 17% |

In the small runs, compilation took 21% of a move. The S3 client's threads took 56%, with a SHA-256 and an MD5 of each part.

While the store hung, or reset its connections, 60 clients kept querying remote rows. All 1,362 queries of a local table beside them succeeded, with a median
of 10 to 14 ms and a maximum of 224 ms. The remote ones failed after 4 to 12 s, and the first query after the outage succeeded.

One simulated leader with RocksDB moved 520,000 tablets, and then backed them up, with nodes that only answered:

| 520,000 tablets | Local | Remote |
|---|--:|--:|
| Heap of the loaded state, MiB | 306 | 395 |
| Checkpoint, MiB | 21 | 50 |
| Time of that checkpoint, s | 1.4 | 0.3 |
| Verifying it and loading the state, s | 6.1 | 2.3 |

The first times include compilation, and both the machine's other load. No task of the leader took over 24 ms of CPU time during the moves or the backup.

420 simulated seeds with over 18,000 files kept all promises. Without the read-back, the deletion of replaced files, or the erasure in a purge, the first few seeds fail. Two runs of the verifier on real processes, with 9,300 committed batches and 14 faults, found no violation.

## What went wrong

- The ranges made each tablet's descriptor longer. A restore sent its partition's whole descriptor with each task, and so exceeded the
  [bound of a leader's task](leader-task-bounds.md). Sending only one tablet first restored all tablets into the partition's first, because the loader claimed the partition and
  took the full descriptor from the response. The simulation found that, and then a second mismatch with the splits of key tables.
- After an outage, only a probe with a timeout of 1 s could end the failed state, which a slower store would never have left. A second probe now has the full timeout.
- In the verifier's first run, 74 queries failed although the store worked, mostly after restarts. The timeout included loading the client's classes, and
  the probe's was too short for the overloaded machine. Without the former, and with 2 s for the latter, none failed. The times of the outage above are from before that.
- A damaged small file kept its tablet's late rows from moving, because each move tried to replace it.
- With all 520,000 tablets moved, the stop check counted 85 tablets at risk for one rack. Any assignment made a replica incomplete
  until its next heartbeat, although most only announce rows to discard or a peer's move. The first guess was the discards alone, and a small test still counted four
  tablets that the rebalancer was moving. Only the assignment that creates a replica now counts at once, and the others after a second, like commits.

## Recovery from an old disk

The recovered state named replicas that had discarded their rows, and files that were replaced. `FileRecovery` now finds the files.

| Question | Chosen | Not chosen |
|---|---|---|
| How a file describes itself | The name of an empty object, written after the read-back | A trailer in the file: a write whose read-back failed would look valid, and each file would cost a read. |
| What the tablet gets | A copy in the new epoch | The found file itself: it can hold rows of lost versions, which no purge could erase, and a paused node may still delete it. |
| Purges meanwhile | Refused | Waiting: the table's earlier purge index, which tells stale files from usable ones, would have to be stored. |

Rows that a lost rewrite put into bucket tablets, and files in a resource that the disk never had, are not recovered.

## What remains

- Emptied tablets keep their three replicas in the coordinators' state, so a cluster still has at most about 660,000 tablets, and bucket
  tablets [only about 90 days](bucket-rewrite.md#what-remains).
- A backup reads all labels again, in one task. That is too slow for the 2.4 billion of the design target.
- After any revert or delete, the next backup reads the version tables of all remote files of that table, and the columns of the deletes.
- A purge empties the caches of all tables.
- No remote file has had more than one object on a real store, and nothing ran against Amazon S3 or with TLS.
