# Toward one pass from the socket to the columns

## Problem

The row path (HTTP read, copy, parse, sort, encode) cost about 2.5 ms per MB against a limit of 0.6. One thread encoded up to 4 MB
after a push's last byte. JSON with ten keys per row cost hundreds of times more for 4,000 columns than for ten.

The goals were 1.8x on that path, 1.6x on the median table shape, a third of the wait, and sparse JSON at the cost of its keys.
**None is reached.** The results are 1.1x, 1.05x, half of the wait for 50 MB at 1 Gbit/s, and 20x for the widest table.

## Method

As in [row-path.md](row-path.md), builds alternated batch by batch on one thread, each in its own class loader, and ratios are
medians of thread CPU time. The input was in direct buffers of 256 KiB, so the HTTP read is not included. Warm-up lasted until the
compilers were idle; with a fixed warm-up, kernels still allocated and ratios were off by 30%. The host (Ice Lake, 1.25 MB of L2
cache) had a load of 30 to 260 on 32 cores. **Equivalent code differed by up to 4% in a ratio.**

## Profile before

Percent of the samples, for chunks of 4 MB. The rest is flat.

| Work | CSV | JSON |
|---|--:|--:|
| Array copies, mostly of the input, and other JVM stubs | 12 | 14 |
| Reading the chunk again: to hash it, to look for NUL bytes, to count lines | 4, 3, 4 | 6, 4, 5 |
| Locating fields | 4 | 20 |
| Copying each field's words for the kernels | 14 | 7 |
| Looking up and adding strings | 12 | 6 |
| Number kernels | 6 | 2 |
| Radix sort | 5 | 3 |
| Prefetching, gathering and packing columns | 9 | 4 |

## Each change

| Change | Input | Gain | Kept |
|---|---|---|---|
| A sparse layout of the field table, writers on first use, and a bitmap of the present values in the encoder (2771851c) | 10 keys of 1,000; of 4,000 | 4.5x; 19x to 21x | Yes |
| The same | 10 keys of 10, in random order | **0.94x to 1.00x** in six runs | |
| That layout from one key in 8, instead of 16 | 10 keys of 100 | 0.93x, against 1.04x | No |
| That bitmap from one value in 12, instead of 32 | `mostly-null` | 1.02x, against 1.08x | No |
| Ending sparse batches exactly at the row limit, instead of at a multiple of 8 | 10 keys of 1,000 | Segments 0.6% larger | No |
| Hashing each fragment as it is copied (c170b37c) | CSV | 4.1% of the profile became 1.8% | Yes |
| Looking for NUL bytes only in the first block | CSV | 3.2% of the profile | Yes |
| No sum of string lengths if the dictionary is a sufficient bound | CSV | 2.2% of the profile | Yes |
| No sort field for the tablet if a batch has only one | CSV | About 1% of the profile | Yes |
| Removing quotes without a branch | `quoted-crlf` | 1.14x in all, against 1.10x for plain CSV | Yes |
| Prefetching tied entries in the dictionary sort | `long-strings`; `uuid-key` | 1.01x; 0.99x | No |

The four changes with profile shares are each too small to time alone on this host. Together they gave 1.10x.

Wrong guesses: the search for a byte in the profile was taken for the search for quotes, but it was the check for UTF-16, which
read the whole first chunk. Single fields were expected to pay from one key in 8, but each takes a cache miss in its column's
hash table. Those tables are now smaller for rare fields.

The check for UTF-16 now misses input whose first NUL byte follows a line delimiter beyond its first 128 KiB.

## Against 0.3.0

One run each, at c170b37c. The new build also writes column bounds, which 0.3.0 does not.

| Input | Gain |
|---|---|
| CSV of 4 MB; 1 MB; 64 KB; with signs | 1.10x; 1.07x; 1.00x; 1.10x |
| JSON of 4 MB | 1.11x |
| `quoted-crlf`; `hot-bucket`; `256-buckets`; `30-partitions` | 1.14x; 1.11x; 1.09x; 1.07x |
| `200-columns`; `json-reordered`; `uuid-key`; `decimal-38`; `gzip` | 1.05x; 1.05x; 1.04x; 1.04x; 1.04x |
| `mostly-null` (before the change above); `zstd`; `long-strings` | 1.01x; 1.00x; 0.98x |
| With `-XX:UseAVX=2`: CSV; JSON; `quoted-crlf` | 1.08x; 1.05x; 1.10x |
| 10 keys of 10; 100; 1,000; 4,000 columns, in ms per MB | 6.6 to 7.0; 25 to 25; 322 to 71; 5,683 to 319 |

`parquet`, `200-tables` and ARM were not measured, nor was the CPU time of a cluster.

## The wait after the last byte

Medians in ms for 50 MB at 1 Gbit/s, on three nodes that shared four contended cores. One run, with 8 pushes per rule in turn:

| A chunk is written at once | Whole chunks | Each chunk leaves 30% of the rest | Leaves 50% |
|---|--:|--:|--:|
| Never | 58 | | |
| While the load waits for its client | 30 | **20** | |
| Whenever its segments are large | | 33 | 24 |
| Always | | | 30 |

For 10 MB, all rules gave 45 to 50 ms. The kept rule (26faa638) leaves a third, down to 256 KiB. It starts only after a load has
written early. That shows that the workers are ahead of the client and that a chunk has few segments, so no measure of idle cores
is needed. It adds up to three segments to such a push. A body without a declared length is not shortened.

| 0.3.0, then this build with its other changes | 10 MB | 50 MB |
|---|---|---|
| 1 Gbit/s, three runs | 47 to 46; 36 to 27; 27 to 25 | 63 to 29; 54 to 33; 55 to 23 |
| 1 Gbit/s, two runs at a load of about 70 instead of 200 | 26 to 20; 26 to 20 | 43 to 25; 45 to 13 |
| 0.4 Gbit/s | 28 to 15 | |
| 10 Gbit/s, where the client outran the workers | 47 to 47; 47 to 45 | 114 to 109; 57 to 58 |

At 1 Gbit/s, this host probably often finished the first chunk of 10 MB only after the second had arrived, so that the rule did
not start. An idle host remains to be measured.

## What remains

[packed-rows.md](packed-rows.md) has the later work on the first three.

1. **Parse from a window in the L2 cache.** The chunk is still copied to memory and read back, which is about 14% of the time.
   Rejections, `getRowLine` and preempted tasks refer to offsets in the whole chunk, so they must resolve per block first.
2. **Keep a batch open across parts.** Parsing could then follow the socket without smaller segments, also for one chunk and for
   fast clients. A workspace would be held while a load waits for its client, which the memory budget does not allow today.
3. **Narrow vectors, or one record per row.** The columns of a chunk are as large as its text, and go to memory and back. No single
   kernel has over 8%, so tuning them cannot give 1.8x.
4. **Sparse vectors.** A batch of 4,000 dense columns has only 176 rows, so one MB makes 140,000 column chunks of about 2 µs each,
   mostly cache misses. That leaves 4,000 columns at about 40 times the cost of ten. The format also stores a bit per NULL in each
   block that has a value.
