# Segment codec

## Problem

One format has to serve a 6-row segment of a 4 KB push, a 300-row segment of a 1 MB push and a merged segment of
millions of rows. Sorting and encoding run once per load and again in every merge, so together they cost more CPU
than parsing does.

## Decisions

- **Row groups of up to 65,536 rows, each with its own dictionaries.** One dictionary per segment would be smaller,
  but a merge could not write its first row before it had read every input dictionary, and a selective query would
  decode all of it.
- **A merge is a radix sort, not a tournament tree.** It reuses the sorter and the encoder of the load path, so there
  is one implementation of row order. To bound memory it reads blocks from the input with the lowest last key, and
  writes the rows up to that key.
- **Every dictionary is sorted and distinct**, also for unique strings. A second, plain encoding would skip one sort,
  but a merge of tiny segments cannot tell unique strings from repeated ones before it sorts them, and every reader
  would need two paths. Not built.
- **No tablet or transaction ID in the bytes**, so that encoding does not wait for the begin entry.

## Measurements

Sales rows from eight sources, 32 buckets, one thread, best of 8 to 25 rounds, in ns of thread CPU per row (a row is
103 CSV bytes). Other builds ran on the machine: the first version alone measured from 73 to 87, 95 to 114 and 117 to
157, and one run with the vector kernel 106, 144 and 209. So the profile shares say more than the times do.

| Version | Encode a 1 MB batch | Merge 32 x 303 rows | Merge 8 x 9,700 rows |
|---|---|---|---|
| First version | 73.5 | 94.7 | 116.6 |
| Bucket by a 32-bit multiply in place of `unsignedMultiplyHigh` (reverted) | 77.7 | 95.8 | 137.1 |
| Vector API min/max, and 3 radix passes before ties in place of 4 | 64.4 | 91.6 | 124.0 |

Min/max fell from 12% of the encoder's profile to under 4%, and the radix passes from 10% to 8%. The rest is flat:
the gather is 17%, and nothing else is above 9%.

A wrong guess: the first profile charged 12% to partitioning, in a table without partitions. Those were cache misses
on the first touch of a cold batch, attributed to the next method; with a warm batch it is 2%.

Sizes: 16.5 bytes per row in 303-row segments, 19.1 merged with the version column, and 54 in the segments of a
40-row batch. A 4 MB batch encoded at 142 ns per row in a run where a 1 MB batch took 87, so loads are cut into small
chunks.

## Encoding column by column

In a profile of the whole cluster, the gather was 10% of the load threads. Each of 32 segments read from all 14
columns, and a 4 MB chunk has 4.4 MB of them, four times the L2 cache. Now one column is encoded for all segments, and
the segments are assembled by copying the encoded chunks.

The host's speed changed by up to 50% between runs, so the table divides the encoding time by that of the first merge
in the same run, which this change does not affect. Two alternating runs each:

| Batch | Segment by segment | Column by column |
|---|---|---|
| 4 MB | 0.89, 0.96 | 0.76, 0.71 |
| 1 MB | 0.83, 0.66 | 0.67, 0.61 |

## Cache misses

In a cluster profile of 10 MB pushes, the gather took 10% of the load threads and 15% of the merge threads, and the string
interner 16% of the load threads. The table gives ns of thread CPU per row for 4 MB chunks, best of 8 rounds. Other work
saturated the machine, and repeats of one build differed by up to 25%, so each row is compared with its own control.

| Change | Stage | Control | Changed | Kept |
|---|---|---|---|---|
| Read each column in order before gathering from it, and gather string codes once | Encode | 124 | 97 | Yes |
| Decode a merge's columns one at a time into one vector, and decode a partly written block again instead of copying it | First merge; second | 127; 250 | 122; 194 | Yes |
| Both, and count the digits of all radix passes in one loop | Encode; merges | 111; 117, 202 | 84; 101, 166 | Yes |
| Intern strings without any branch, writing every entry speculatively | Parse | 129 | 159 | No |
| Look up a whole block first, and insert the misses afterwards | Parse | 140 | 127 | Yes |
| List misses and non-NULL rows from bit masks, in separate loops | Parse; encode | 143; 83 | 112; 67 | Yes |
| Skip LZ4 if a 4 KB sample shrinks by under 6% (UUID key; with the preceding row's change) | Merges | 195, 391 | 190, 387 | No |

The wrong guess was that mispredictions limited the interner. The loop without branches made each store's address depend
on the preceding lookup. A separate test of that pattern cost 1.5 to 1.8 ns per element, against 1.0 to 1.1 with an
independent address.

The profile is now flat: no method has over 11% of the encoder or 8% of a merge. A chunk is still read five times (copy,
quote search, hash, index, line count), at an estimated 5 ns per row each.

## Instruction counts

The flat profile suggested that little was left. Disassembling C2's output showed about twice the expected instructions:
77 per string lookup, 28 per number, 18 per packed word and 13 per row to build a bit mask. Strided indexes keep their range
checks, a loop that counts down to a variable is not unrolled, and spilled variables move through vector registers. On a
saturated machine, two threads share each core, so instructions count for more than latency.

Two builds ran in one JVM and alternated batch by batch (round by round in the rows marked *, where identical builds differed
by up to 8%). Figures are medians of the changed time over the control's, for 4 MB chunks.

| Change | Stage | Ratio | Kept |
|---|---|---|---|
| String keys, hashes and miss masks in vector lanes; only the table reads stay scalar (with the next row)* | Parse | 0.83 | Yes |
| List delimiters with `compress`, on 512-bit vectors only | Parse | 0.96 | Yes |
| Count lines one block ahead of the tokenizer, which also loads the block into the cache | Parse | 0.93; 1.00* | Yes |
| Blocks share one copy of a dictionary of up to 1,024 entries* | First merge; second | 0.82; 0.86 | Yes |
| Find the end of a tablet's rows by binary search* | Encode | 0.94 | Yes |
| Pack bits with vector permutations* | Encode; merges | 0.93; 0.97, 0.89 | Yes |
| Rank strings in row order, and gather the ranks | Encode; merges | 0.96; 0.91, 0.98 | Yes |
| **All of these** | Parse; encode; merges | **0.72; 0.88; 0.74, 0.86** | |
| The same with a UUID key; with long strings | Parse, encode | 0.82, 0.96; 0.87, 0.98 | |
| The same with 64 KB batches and AVX2 | Parse; encode; merges | 0.89; 0.99; 1.06, 0.79 | |
| Vector gathers | Encode; merges | 1.72; 1.56, 1.48 | No |
| 4,096 string slots instead of 65,536* | Parse; encode | 0.98; 1.02 | No |
| No deduplication if half of the strings are distinct* | Parse; encode | 0.97; 1.15 | No |
| Radix digits of 9 bits* | Encode; merges | 1.06; 1.02, 1.05 | No |
| A radix sort in place that carries the row index, and prefetched dictionaries | Encode; merges | 0.99; 0.97, 1.00 | No |
| Copy each column's bounds, so that later loops have no stride | Parse CSV, with AVX2, JSON | 0.96, 1.03, 1.01 | No |
| Validate a time with one addition | Parse | 1.00 | No |

The wrong guess was that cache misses explain why the load threads cost more in a cluster. With one setting changed on each
node of one cluster, they used 3.58 s by default, 3.86 with 2 MB chunks, 3.74 with 12 KB blocks and 3.58 with two threads
instead of six. Hashing each network buffer while it is copied saved 2% on JSON, too little for a callback.

## Bounding a merge of long strings

A merge used to fail when its buffer passed 24 MiB, and two callers retried with fewer inputs. Repair and large file loads
had no bound, and the inputs' own dictionaries were not counted. The footer now states the decoded size of the largest row
group, and one planner divides the inputs beforehand. Strings per row group fell from 8 to 2 MiB after a node with a 128 MB
heap died with 86 MB of merge buffers.

The first exact split counted each row's string. A test with repeated 1 MB strings then ran out of memory, because every
two rows became a row group with its own copy. It counts distinct strings now.
