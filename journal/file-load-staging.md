# File loads: staging and split boundaries

## Staging

The starting design sends each split's segments to a majority of each tablet's replicas with an fsync, and lets replicas
pull what they lack after a seal. It was not built. It needs the pull path anyway, and adds recovery of staged data after
a restart, per-tablet counts for every split, partitions that exist before the input is known to be valid, and handling of
replica moves during the whole job.

Chosen: a task keeps its whole output on its node and one other, without fsync, and every replica pulls all its pieces.
The pieces can be recomputed from the files, so they may be lost. A copy is tied to its holder's incarnation, so the
coordinator knows exactly which splits a restart affects. The seal shrinks to a revision number: the count of logged split
results. Durability starts where it matters, at the merged segments that the commit counts.

The costs: at most four network transfers of the encoded rows in place of three; two node failures repeat the splits that
both held (1 in 6 on four nodes, 1 in 28,680 on 240); a power loss on all machines repeats the whole job; and a repeated
split repeats the merge step, because pieces of two attempts need not be equal.

**What failed.** The second copy first went only to a node whose last task had succeeded, and was skipped if there was
none. With 0.5% of reads failing in the simulation, one node failure at 90% then repeated 2 of 200 completed splits, where
none was expected. A failed read of the source says nothing about a node's disk. Any live node is now the fallback, and the
same seed repeats none.

## Split boundaries

A byte range of a quoted CSV file cannot tell whether it starts inside quotes. Summarizing every range first gives exact
boundaries, but reads 3 TB twice. Here each task assumes that it starts outside quotes, and reports where it started and
ended. The first split of a file is right, so by induction a split is right if it starts where its predecessor ended. A
wrong one is repeated from the known offset, and its errors are ignored until then. Only files with line breaks inside
quotes pay, in proportion to the share of their bytes that precede such a break in its field. The same chain turns a
split's line numbers into the file's.

## 3 TB on 240 nodes: an extrapolation

These are calculated, not measured, for 256 tablets and an encoded size of 0.157 of the input.

| Quantity | Value |
|---|---|
| Splits of 128 MiB, each one log command | 22,400, or 93 per node |
| Pieces | 5.7 million of 82 KB; each node holds 48,000 and fetches 72,000 |
| Merged segments per replica | 175 of 10 MB, merged again to 16 |
| Coordinator traffic | Two polls a second per running task: 2,400 a second at five tasks per node |
| Commit entry | 256 manifests and 240 acknowledgements |
| Input per node | 12.5 GB, so the 30-minute target needs 7 MB/s per node |
