# The merge kernel

## Problem

Decoding, merging and encoding cost 240 ns per row of the sales table, which is 1.44 ms per MB of CSV. A prototype that
only moved the bits needed 0.31.

## Changes

- A round decodes each column into `int` offsets from one base, with NULL as an offset of its own, and packs the gathered
  offsets directly.
- Dictionaries of short codes of one length are united and sorted as numbers.
