# Memory of the load pipeline

## Problem

A body larger than the heap must load, stalled uploads must not exhaust the budget, and the budget must not deadlock.

## Options

**Pooled chunk buffers, filled by the socket thread.** This was the starting plan, and was dropped before it was built.
Each upload holds a whole chunk buffer from its first byte, so 64 clients that send one byte each take a 256 MB budget.
The only remedy is to fail slow clients, and the Doris Flink connector keeps one request open for a whole checkpoint.

**Keep the network buffers, and copy on the worker (chosen).** Input stays in the buffers in which it arrived. A worker
copies a chunk into its own scratch memory, hashes, cuts and parses it. That is still one copy, and scratch memory follows
the number of cores and not of loads. A load asks for a chunk's memory only after 32 KiB have arrived, and a chunk that
then stalls for 100 ms while others wait is processed as it is. In the simulated test, 20 stalled uploads ask for five
times the budget; a new load still finishes, and so do all 20 afterwards. The two designs were not timed against each other.

## Wrong guesses

- *One budget is enough.* An incomplete record and a decompressor's input cannot be released without the client. In the
  same budget they could fill it while every load waits for memory to read the rest of its record. They have a second
  budget, for which nothing waits and from which the longest-stalled upload is evicted.
- *The chunk size bounds the batch.* A 4 MiB chunk of `1\n` with `columns: a` is 2 million rows; at 200 columns and 9 bytes
  a value that would be 3.6 GB. The first version had this defect, found by arithmetic. The parser now hands over a batch
  at a fixed number of values.
- *A decompressor reports its end only after the input has ended.* A deflate stream can end earlier, and a body truncated
  after that point would have committed. That is now an error.
- *Bounding the loader bounds the node.* A 2 GB push over 500 tablets, on a 256 MB heap, committed; the node then ran out
  of heap before it answered the first query. About 1,000 chunks gave 500,000 segments of 40 rows, each of which a replica
  tracks on its heap. A long load whose segments average under 256 rows now collects up to 1/32 of the heap of them and
  merges them per tablet before each write. The same push and query then succeed.
