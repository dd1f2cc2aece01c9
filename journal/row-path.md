# The row path

## Problem

With one tablet per load and cheaper merges, copying, hashing, parsing, sorting and encoding became the largest cost of a
push: 3.5 ms per MB of sales CSV in a cluster.

## Method

A harness ran that path on one thread, with the servers' JVM flags, on the batches of `cinder compare`. Each build had its own
class loader, and the builds alternated batch by batch. Ratios are medians of the new thread CPU time over the old. The
machine (Zen 5) was saturated by other work: one build took from 1.9 to 3.1 ms per MB, and identical code differed by up to
5% in a ratio. Every run compared checksums of the segments.

## Roofline

In ms per MB of 4 MB CSV chunks. The estimates take a MB as 9,700 rows of 14 fields, and 16 instructions per ns.

| Stage | Before | After | Estimated limit | Basis |
|---|--:|--:|--:|---|
| Copy and hash | 0.25 | 0.15 | 0.10 | One copy from memory |
| Parse | 1.05 | 0.81 | 0.40 | 35 instructions per field, and 1.1 MB of vectors written to memory |
| Sort and encode | 0.66 | 0.53 | 0.30 | 130 instructions per row to sort, 12 per field, and the vectors read back |
| Total | 1.96 | 1.48 | 0.80 | A prototype without validation reached 1.1 |

## Each change

Each ratio is against the build before it, for 4 MB of sales CSV unless stated.

| Change | Stage | Ratio | Kept |
|---|---|---|---|
| XXH3 in vector lanes instead of hash4j | Hash | 0.2 to 0.35; 1.7 without the Vector API | Yes |
| Mark delimiters in a loop without calls, and list them with one byte `compress` | Parse | 0.92 | Yes |
| NULLs in vector lanes, and numbers stored without a copy | Parse | 0.94; `mostly-null` 0.73 | Yes |
| Dates and times in vector lanes | Parse | 0.94; late rows 0.85 | Yes |
| CSV blocks of 128 KB instead of 32 | Parse | 0.92; `200-columns` 0.59 | Yes |
| One loop for a string's slot and key | Parse | 0.95 | Yes |
| Index JSON by its skeleton | Parse JSON | 0.85 | Yes |
| Half of that mask logic in vector lanes | Parse JSON | 0.87 | Yes |
| A second guess of a JSON key, by its first word | Parse `json-reordered` | 0.88 | Yes |
| Masks for single CSV lines | Parse CSV messages | 0.47 | Yes |
| Parquet integers in bulk, and dictionary strings once per batch | Parse Parquet | 0.69 | Yes |
| Measured together: sort only ties with a descent, pack keys in row order, drop adjacent equal hashes, read string offsets once, count string bytes by column | Encode | 0.88; `long-strings` 0.77 | Yes |
| Gather NULL flags as bytes | Encode | 1.01; `mostly-null` 0.96 | Yes |
| Prefetch ranks, flags, dictionaries and the radix target; hash rows last | Encode | 0.90 | Yes |
| Fill the first key word with the leading bits of the next column | Encode late rows | 0.96 | Yes |
| CSV blocks of 16 KB | Parse | 1.09 | No |
| Steps of 256 rows; JSON blocks of 512 rows | Parse | 1.00; 0.98 | No |
| Two radix passes of 14 bits; three of 9 | Encode | 1.02; 1.00 | No |
| No prefetch of columns | Encode | 1.37; `200-columns` 2.11 | No |
| The JVM's default inlining limits (separate processes) | All | 1.00 | No |

The wrong guesses were that a block must fit the L1 cache, and that the inlining limits slow the row path down.

**The skeleton index.** [text-parser.md](text-parser.md) rejected a structural index, because it still needs a step per
member. Removing the values with `compress` leaves text that is periodic if the records have one form, so one
`Arrays.mismatch` checks all keys. It needs AVX-512 VBMI2. Records with escapes, arrays, exponents or varying keys take the
scanner, and failed attempts back off.

## Result

| Input | Total |
|---|---|
| CSV: 64 KB; 1, 4, 10 MB | 0.81; 0.76, 0.75, 0.75 |
| JSON: 64 KB; 1, 4, 10 MB | 0.74; 0.72, 0.75, 0.72 |
| Late rows over 30 days, Zipf-distributed; `30-partitions` | 0.71; 0.80 |
| One row per message: CSV; JSON | 0.52; 0.75 |
| `200-columns`; `mostly-null`; `long-strings`; `parquet`; `quoted-crlf` | 0.69; 0.71; 0.73; 0.75; 0.76 |
| `hot-bucket`; `256-buckets`; `json-reordered`; `uuid-key`; `decimal-38` | 0.77; 0.78; 0.80; 0.83; 0.83 |
| `zstd`; `gzip`, in which the library takes about half | 0.84; 0.89 |
| A merge of 12 chunks | 0.95 |
| With `-XX:UseAVX=2`, before 292e8cc: CSV; JSON | 0.80; 0.84 |

In a cluster of three nodes on 32 vCPUs, 6.1 GB of CSV pushes of 1 to 50 MB cost the load threads 3.32, 3.24 and 3.14 ms per MB
before, and 2.79, 2.66 and 2.52 after, in alternating runs without a warm-up. That ratio, 0.82, is worse than the harness's,
and the difference was not profiled. JSON was not timed in a cluster.

Segments have the same bytes as before, unless a chunk has so many values that it is cut into several batches. The cut then
falls on another row. Large blocks moved it enough to enlarge `mostly-null` by 0.2%, so blocks are small near the cut, and
the sizes of both wide tables differ by under 0.01%.

The profile is flat again. Its largest part, 17%, copies each field's words for the kernels, at 22 instructions per number, of
which six are range checks. Not built, each with an estimated gain of 3 to 7%: narrower vectors, several columns packed into
one word before the gather, and parsing from the network buffers without a copy of the chunk. Dictionaries that outlive a
chunk were not built either, because string lookups already miss the cache.

## Kernels that allocate in some JVMs

The same build allocated 0.16 bytes per input byte in most JVMs, and 1 to 2 in others, where parsing took about 10% longer. C2
inlines much of a large kernel late, guided by type profiles inside the JDK that all kernels share, and sometimes keeps the
object of one vector. The JSON scanner did so in every run once another kernel compared byte vectors of a second size.

| Attempt | JVMs that allocated |
|---|---|
| Cast vectors to their exact class, and reinterpret with a constant species | 2 of 9; the JSON scanner no longer did |
| Also cast the results | 3 of 17 |
| Combine digits in 64-bit lanes, without reinterpreting (292e8cc) | 0 of 18 |

The last costs up to 4% of parsing, and 12% for `200-columns` under AVX2; 7dd105f has the narrow lanes. The cause is not
eliminated: one of those 17 JVMs allocated in the date kernel. `-XX:-ClipInlining` did not prevent it.
