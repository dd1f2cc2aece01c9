# Windows, tiles and packed rows

## Problem

Copying, hashing, parsing, sorting and encoding took about 2 ms per MB of sales CSV, against a limit of 0.4, and
[tuning](row-path-one-pass.md) had gained 1.1x. A quarter of the samples were memory traffic: the chunk and its vectors each went
to memory and back. Gathering each field's words took 16%, and the dictionary of the SKUs about as much.

The goal was over 1.8x, and 2.4x for the whole push. **The row path gained about 1.5x with AVX-512 and 1.3x with AVX2, so that goal is missed.** A prototype for only
this table, with a format that queries could not read, reached 2.4x beside it.

## Design

| Stage | Unit | Stays in |
|---|---|---|
| Copy, hash and cut | A *window* of 128 KiB | L2; hashed in pieces of 8 KiB |
| Convert | A *tile* of 128 rows | L1 |
| Pack | About 1,024 rows into 4 words each | L2; only the words reach the memory |
| Sort and encode | The chunk of 4 MB | One word per row is sorted, and 4 are gathered instead of 14 columns |

- A number, date or time is a *template* of 8 bytes with a radix for each. The same three multiplications convert `12345.67`
  and `21:58:28`. With AVX-512 VBMI2, a vector holds eight templates of one row. Elsewhere it holds one template of several rows.
- Tiles only accept text. A column that fails is converted again by the earlier kernels, which define results and errors.
- A packed field keeps the low bits of its values, so its minimum need not be known in advance. It moves when it outgrows them.
- A string of a prefix and 3 to 8 digits becomes a number. Sorting those gives the dictionary, and the row sort continues from that order.
- Segments keep their bytes. Property tests compare them, and compare blocks with single records.

Loads with expressions, key tables, tables of over 512 columns, Kafka and Parquet keep whole batches. All but Parquet use the tiles.

## Each step

Builds alternated with 0.3.0 in one JVM, as in [row-path.md](row-path.md), on Ice Lake. The host had a load of 10 to 170 on 32
hyperthreads, and gains were larger under more load. Each figure is one run, for 4 MB of sales CSV.

| Step | Against 0.3.0 | Kept |
|---|---|---|
| Windows and packed rows | 1.06x to 1.17x | Yes |
| Also extracting raw words by byte permutations, and transposing them for the earlier kernels | 1.15x beside 1.14x | No; it is in 24172cb6, and fc8ec731 removed it |
| Also one pass for the delimiters, tables of up to 16 strings in registers, and packing from 32-bit lanes (24172cb6) | 1.15x to 1.37x | Yes |
| Converting before the transposition instead | 1.36x beside 1.34x | Yes, for the next step |
| Also numbered strings, sorting one word per row, and runs of hashes (fc8ec731) | 1.54x beside 1.38x; 1.35x under less load | Yes |
| Also no sort bits below a time's precision, and a prefetch before the first pass (a801dc9a) | 1.52x beside 1.47x | Yes |
| Quoted fields in tiles (a801dc9a), for `quoted-crlf` | 1.37x beside 1.11x | Yes |
| Tiles with single loads (a801dc9a), under `-XX:UseAVX=2` | 1.29x beside 1.05x; JSON 1.19x beside 1.07x | Yes |

| Attempt | Result |
|---|---|
| Vector gathers in the string table | Gathers of longs were not compiled to instructions, and allocated. Those of integers were no faster than loads |
| 32-bit slots that need no clearing | Lookups took 12% instead of 7%, because the table left the L2 cache |
| Scratch words in aligned native memory | 0.7x, because `MaxInlineLevel=4` leaves a call in each access. With the default level, 1.02x |
| Windows of 32 and 64 KiB, with blocks of 128 and 320 rows | No gain |
| One segment per 16 MB instead of per 4 MB | **0.81x**: the sort and the gather leave the L2 cache. So batches do not stay open across chunks |
| Copying the whole chunk instead of windows | 0.90x. It is used only while a load is behind its client and a worker is idle, because windows are parsed in order |

Wrong guesses:

- That memory traffic was most of the distance. Removing it gained 1.1x.
- That a permutation per row must beat a load per field. No array on the heap is aligned, so in C a load of 64 bytes from the L2 cache
  took 3.3 cycles instead of 1.0, and a store to one of eight arrays 7.1 instead of 2.5. Each pass over an array then costs as much as its arithmetic.
- That a prefix needs no rule for NULL. A lane accepts any field as long as `\N`, and leaves the decision to the field's last lane. So
  `17` among `R01` to `R99` was stored as `R17`, until 90d31b14. Random tests had missed it; they now have such fields.

## Result

The row path without the HTTP read, against 0.3.0, in one run each at a load of about 140:

| Input | Gain |
|---|---|
| Sales CSV of 4 MB; 1 MB; 64 KB | 1.58x; 1.32x; 1.06x |
| Sales JSON; `json-reordered` | 1.27x; 1.07x |
| `mostly-null`; `hot-bucket`; `256-buckets`; `decimal-38` | 1.57x; 1.55x; 1.50x; 1.41x |
| `200-columns`; `30-partitions`; `quoted-crlf`; `uuid-key`; `long-strings` | 1.37x; 1.37x; 1.35x; 1.30x; 1.23x |
| `gzip`; `zstd`; `parquet` | 1.09x; 1.07x; 1.03x |
| One row per message: CSV; JSON | **0.96x to 0.99x**; 1.03x |

`200-tables` and ARM were not measured. The tests pass with vectors of 16, 32 and 64 bytes on x86.

Whole pushes of 1 to 50 MB ran on an idle EPYC with 4 nodes, 4 GB after a warm-up of 4 GB, in three alternating runs. They include
[packs](write-once.md) and all other changes up to 90d31b14. A timeout cut the latency runs short, so 50 MB is missing here.

| | 0.3.0 | 90d31b14 |
|---|---|---|
| MB per CPU-second, before the deferred merges | 104, 98, 101 | 165, 173, 172 |
| The same, with them | 104, 98, 101 | 98, 109, 96 |
| Median ms after the last byte: 1 MB at 1 Gbit/s | 9.9, 10.9, 8.7 | 10.0, 10.2 |
| 10 MB at 1 Gbit/s | 15.4, 17.1, 18.0 | 9.7, 9.3 |
| 10 MB at 10 Gbit/s | 24.2, 22.7 | 24.7 |

One run on four contended cores gave 40 and then 19 ms for 50 MB at 1 Gbit/s, and 61 and then 56 ms at 10 Gbit/s.
At 10 Gbit/s, the client outruns one worker, so the last chunks are not shortened and no segment is sent early.

## What stands in the way

The profile of sales CSV with AVX-512 is flat:

| Work | Percent |
|---|--:|
| Copies, mostly of the input from memory; its hash | 14; 2 |
| Delimiters and lines | 7 |
| Numbers, dates and times, with their transposition | 16 |
| Strings, and their dictionaries | 10 |
| Packing rows | 4 |
| Sorting: four passes, and their keys | 19 |
| Gathering, unpacking and packing columns | 12 |
| Hash index | 2 |
| About 150 other methods | 14 |

The prototype converts straight into one record per row. That omits the vectors and the packing, which should gain another 1.2x, but
needs a second representation of every type. Parsing on the thread that reads the socket would save the read from memory, about 8%, but
bypass admission and the simulation. In JSON, marking and comparing the skeleton takes 30%. Long strings spend their time in LZ4 and in the dictionary's sort.

## Kafka and Parquet

These ratios are from the same harness, in one run each at a load of 25 to 135.

| Change | Input | Against 0.3.0, before and after |
|---|---|---|
| Packed rows for routine loads without expressions | One row per message: CSV; JSON | 0.95x, 1.09x; 0.97x, 1.00x |
| Only a range check for integers that need no scaling, and no copy of a string that has padding in its page | `parquet` | 1.00x, 1.11x |

Both miss 1.6x by far. For CSV messages, a fifth of the time goes to locating the fields of one line at a time, because messages have no delimiter between them. In Parquet,
a third is decompression and decoding in the libraries, a sixth is looking up strings one at a time, and a quarter is the sort and the encoder. With gzip, zlib takes half.
