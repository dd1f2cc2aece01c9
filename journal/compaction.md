# Compaction: what to merge, and on which replica

## Problem

A hot replica receives 67 or more segments of 300 rows a second. It must stay below 90 segments under load and reach 20
afterwards. In the row path prototype, one merge pass cost over half as much CPU as parsing and encoding the same rows,
so two passes on three replicas would cost more than the load itself.

## What to merge

A small model added equal segments, merged whenever there were more than 64, and merged to 20 at the end. The table
gives rewrites per row.

| Policy: merge the smallest segments... | 1,000 loads | 10,000 | 100,000 |
|---|---|---|---|
| All of them | 8.70 | 78.39 | 782.27 |
| Half of them | 1.67 | 5.87 | 48.51 |
| With the fewest bytes per removed segment | 1.00 | 17.13 | 233.26 |
| To the global maximum of the entropy of their sizes | 1.00 | 1.98 | 2.91 |
| **To its first local maximum with a fan-in of a quarter of the limit** | **1.00** | **1.95** | **2.76** |

The cheapest merge looks perfect on a short benchmark, and then rewrites the newest segment with every load. The entropy
of the input sizes is the logarithm of the effective fan-in, which is the progress that one rewrite makes toward a single
segment. Maximizing it needs no tier boundaries, so strictly decreasing sizes cannot stop compaction.

The real code rewrote the rows of 1,000 loads 1.00 times in one simulated run and 1.92 times in another (below). In the
second, the last merge also took the first-level results, and left 3 segments instead of 17.

## On which replica

Commit 4e17e6b merges on every replica. In commit 0281aee, one replica merges and its peers fetch the result.

| 1,000 simulated loads of 300 rows; rows written by merges on three replicas | Every replica | One replica |
|---|---|---|
| 64 loads a second | 1,728,000 | 576,000 |
| About 615 loads a second | 900,000 | 300,000 |

One run of each on real processes (`cinder bench --total-size 300MB --warmup 5s`, 4 nodes) used 5.3 s and 3.6 s of CPU in
the background threads, which merge, copy and write checkpoints. The totals, 58.1 s and 59.8 s, do not resolve the
difference: the machine had a load average above 30, and JIT compilation dominated. [cluster-cpu.md](cluster-cpu.md) has the
gain in total CPU.

One replica was chosen for the reduction in rows. Its costs are two network copies of each merged segment, and hidden
rows: a peer that has merged by itself keeps the overlapping rows of a fetched segment until its next merge. Stored
bytes were 57.2 MB against 55.9 MB in the runs above.

Peers merge by themselves above 88 segments. A higher count would give the preferred replica more time, but a paused
preferred replica would then hold its peers in the range where loaders pace themselves.

## Claims

At saturation, the three replicas together rewrote each row 2.5 to 4.4 times. The code showed two causes. A peer reached
its own threshold while the first replica's merge, or the fetch of its result, was still running. And a running merge's
inputs counted toward the threshold, so the next merge started with 16 inputs.

A replica now claims the versions that it merges, and a second merge waits for three quarters of the threshold. The table
compares 7434ea8 with f52414a in three alternating runs each. Those commits also differ in the first row path changes of
[segment-codec.md](segment-codec.md) and in some of [push-overhead.md](push-overhead.md), so the last column is the best
measure of this change.

| Workload | MB per CPU-second | CPU-seconds of the background threads |
|---|---|---|
| 960 x 1 MB, 8 cores | 45, 59, 61 to 43, 61, 56 | 4.1, 2.6, 2.5 to 3.2, 2.4, 2.5 |
| 96 x 10 MB, 8 cores | 42, 66, 68 to 86, 95, 79 | 5.9, 4.6, 4.8 to 2.2, 2.3, 2.9 |
| 10 MB from 32 clients for 5 s, 32 cores | 26, 31, 34 to 51, 47, 50 | Per GB: 18, 20, 16 to 9, 10, 9 |

At 1 MB few merges had been repeated, so nothing changed. On 32 cores, throughput rose from 606-894 to 1,228-1,259 MB/s.

**What failed.** With claims for every merge, 50 concurrent tiny loads reached the segment limit while peers waited for a
round trip, and were refused. Merges under 64 KiB are not claimed.

A fetch took two more messages and three worker tasks per peer, so results of up to 512 KiB now travel in the announcement.
That gain was not measured by itself.

## Cheaper merges

Each round of a merge copied and sorted the strings of its rows, and decoded one block per input again. A merge now builds one sorted
dictionary per column first, unless the column has over 262,144 distinct strings or the dictionaries exceed the merge's memory.
Thread CPU time in ns per row, best of at least 7 rounds on a busy machine:

| 96 inputs of | Before | Merged dictionaries, and only selected rows decoded | And rounds of twice the size |
|---|--:|--:|--:|
| 39,000 rows | 360 | 199 | 157 |
| 9,700 rows | 215 | 156 | 127 |
| 1,260 rows | 108 | 104 | 121 |

In a cluster of 24 nodes a merge still costs about 210 ns per row. Decoding, encoding and sorting take a fifth to a quarter each, and the dictionaries a sixth.

A merge is bound by cache misses, not by instructions. Later trials, with 64 inputs of 39,000 rows:

| Change | Effect | Kept |
|---|---|---|
| The union's hash table holds short strings itself | In cluster profiles, from 19% of a merge to 7% | Yes |
| The batch holds only the selected rows of a round, and sort columns are decoded once | Medians of 61 alternating merges: 120 to 111 ns per row; 111 to 109 with inputs of 9,700 rows | Yes |
| Prefetching the headers of all blocks of a column | 111 to 109 | No |
| Rounds of one row group, to fit the L2 cache | No gain in two noisy runs | No |

We had expected a quarter from the second change. The misses only moved to the next reader of the same bytes.

## Fewer merges

With [shared tablets](shared-tablets.md), one merge of 64 load segments gives about 30 MB. Four things still caused a second pass or a copy:

| Cause | Change |
|---|---|
| Each merge had an equal share of the memory, which cut it into outputs of 14 MB | A merge takes what is free |
| Results counted toward the limits of 64 and 20 | Segments from 8 MB have their own limit of 256 |
| On 240 nodes a hot tablet gets a load every 4 s, so it always looked idle after 2 s | The delay is ten times the replica's mean interval, up to a minute |
| For the same reason, every log file was copied before its segments were merged | The same rule for the log |

Together they took the rewrites of a 20 GB run from about 2.0 to 1.08; they were not measured one by one. `CompactionPolicyTest` runs the policy for
a day of 4,000 pushes a minute: 1.97 rewrites with 32 buckets, 1.76 with 256 and 1.15 with 1,024. So a benchmark of 30 GB omits up to one
merge pass, about 2.5 ms per input MB.

An announcement that overtook the publish of its versions was dropped, and the peer merged again. A test that delays publishes confirmed it.

Merge results of over 2 MB are now written with direct I/O. In a virtual machine, a new page of the page cache costs a fault on the host: the
system time of the merging and copying threads fell from 1.3 to 0.6 ms per input MB, together with the one-pass copy of aaa609c.
