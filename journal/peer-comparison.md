# Against ClickHouse and DuckDB

## Problem

With 12 GB, ClickHouse takes 11 MB per CPU-second in 1 MB batches, and 17.5 in 10 MB batches. So the targets allow 9.0 and
8.2 ms of CPU time per MB. [Performance](benchmarks-of-earlier-releases.md#peers) has the final runs.

## Where the time goes

CPU ms per MB, or per push at 64 KB, by thread. The columns are single runs on different machines, and the differences
include changes to merges, copies and JVM flags.

| Threads | 1 MB at ffac8bb, 6 GB | 1 MB at 4c792b64, 12 GB | 10 MB, 12 GB, best run | 64 KB, 1,500 pushes | 60,000 pushes |
|---|--:|--:|--:|--:|--:|
| Parse, sort, encode | 2.71 | 2.70 | 2.58 | 0.44 | 0.32 |
| Merges and their copies | 3.09 | 1.99 | 1.98 | 0.21 | 0.26 |
| Node event loops | 2.81 | 2.12 | 1.12 | 1.48 | 0.80 |
| HTTP and the log | 1.71 | 1.36 | 0.72 | 0.91 | 0.48 |
| Coordinator event loops | 0.96 | 0.75 | 0.30 | 0.98 | 0.47 |
| Compilers | 0.77 | 1.08 | 0.59 | 1.53 | 0.21 |
| All | 12.65 | 10.13 | 7.41 | 5.88 | 2.55 |

The estimated limit at 1 MB is about 4 ms: [0.8](row-path.md#roofline) for the row path, 0.6 for a merge, the measured 1.8 in
the kernel, and under 1 for protocol code. That code has a flat profile, spread over about 27 wake-ups per push.

Short runs mostly measure compilation and the idle time until the cluster has settled. JSON in 50 MB batches reached 225 MB
per CPU-second with 6 GB, against DuckDB's 115, and 151 with 1 GB.

## The row path

The [harness](row-path.md#method) alternated builds in one JVM. Ratios are of thread CPU time, for sales CSV unless stated.

| Change | Ratio | Kept |
|---|---|---|
| One vector loop for unsigned numbers of up to 8 bytes | 0.95 | Yes |
| That loop also takes NULLs | 1.00; `mostly-null` 0.93 | Yes |
| Convert a date once if all 512 rows share it | 0.99 | Yes |
| Insert new strings in a loop without calls | 0.98 | Yes |
| The first, third and fourth together | 0.91; JSON 0.96; `200-columns` 0.82 | |
| Sort words that hold the row index, without permuting the keys | 1.01; merges 1.00 | No |
| Clear only the used slots of the string cache; a quarter of the slots | 1.00; 0.99 | No |
| Read slots and keys in separate loops; prefetch them | 1.00; 1.01 | No |
| Read fields without range checks | 1.01 | No |
| Scatter two words per step of the radix sort | 1.00 | No |
| No prefetch in merges; rounds of half the size | Merges 0.98 to 1.03; 1.08 | No |

The wrong guess was that range checks limit the loops that copy fields. A cluster does not resolve the 9% either: its load
threads varied from 2.5 to 2.9 ms per MB between runs.

## Long strings

`long-strings` was the one shape behind ClickHouse, with 29 against 38 MB per CPU-second. A merge round adds 2 MB of strings,
but copied and sorted those of one unfinished block per input too. Copying only the selected rows gave a ratio of 0.96 for 24
inputs, and 0.83 together with a sorter that skips a common prefix in one pass. Those are medians of about ten merges on a
busy machine; by itself, the sorter had gained nothing. In a cluster, merges fell from 10.7 ms per MB to 5.2 and 7.1, and the shape reached
45, with other changes to merges and copies. LZ4 is now its largest part.

## The cost of a push

The first two trials gave each node of one cluster its own setting.

| Change | Result | Kept |
|---|---|---|
| Wake the worker that became idle last, whose caches are warm | Workers -4% at 64 KB, which is under 1% in all; nothing at 1 MB | No: it needs a pool of our own |
| Netty's pooled allocator | None | No |
| A running total of a tablet's grants; compare the encoder's key before hashing it | 0.5% and 0.7% of the profile at 64 KB | Yes |
| Cancel the lateness timer; look up a new label once | One wake-up and three reads fewer; not timed | Yes |
| `-XX:Tier4InvocationThreshold=250 -XX:Tier4CompileThreshold=5000`, as in 0.1.0 | 12 GB at 1 MB: 104 and 120 MB per CPU-second, alternating with 99 and 99 | No: it compiles more under large pushes |

## What failed

A run with 120 s of warm-up ended when a JVM could not commit memory; four clusters and their input shared 128 GiB. The
`file-load` scenario with 20 GB had not finished after 400 s on 8 contended vCPUs. With 4 GB on 8 vCPUs, it reached
97 MB per CPU-second and 488 MB/s, which was also below the rate of pushes. That cause was not found.
