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
