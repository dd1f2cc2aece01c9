# The merge kernel

## Problem

Decoding, merging and encoding cost 1.44 ms per MB of CSV, and a prototype that only moved the bits needed 0.31. A merge also enlarged
the data from 0.136 to 0.174 of the input.

**The kernel became about 1.3 times faster, which is far from that limit. The size is unchanged.**

## Changes

A merge of 64 pushes of 4 MB, in ns per row. The versions ran at the same time on a busy machine, twice. Each figure is a median of 16 merges.

| Version | Time | Bytes allocated per row |
|---|--:|--:|
| Before | 250, 212 | 20 |
| Each column as `int` offsets from one base, with NULL as an offset of its own | 202, 184 | 18 |
| Short codes of one length united and sorted as numbers, and the new row sort of loads | 182, 172 | 13 |
| The same, [split into 4 buckets](bucket-rewrite.md) | 236, 229 | 94 |

The remaining time has no dominant part: encoding takes about 26%, the sort 18%, dictionaries 15%, and decoding and selecting rows 22%.
A split gathers from rounds that exceed the L2 cache, because each bucket needs a whole row group.

## Why merged data is larger

The versions of the rows were the suspect, but they explain only a fifth of it.

| Bits per row | A push | Merged |
|---|--:|--:|
| `receipt_id` | 13.1 | 39.9 |
| `sold_at` | 8.2 | 15.9 |
| Version | 0 | 6.0 |
| `sku` | 21.6 | 15.2 |
| All columns | 112 | 145 |

The receipts and times of one push lie in narrow ranges, and a merged block mixes all pushes. A base for each version could save about
20 bits. It was not built, because it needs a new format, and each scan of such a column would have to decode the versions.
