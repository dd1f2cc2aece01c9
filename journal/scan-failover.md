# A scan accepts a node's result only when it is complete

## Problem

A scan accepted a node at its first page. If that node then paused, the query waited until its timeout; if it died, the
query failed. Another replica cannot continue at a page number, because its segments and so its row order differ.

## Options

| Option | Outcome |
|---|---|
| Remember the delivered rows, and skip them in another replica's result | Not built: unbounded memory, and partial aggregates differ between replicas |
| Divide a tablet into version ranges | Not built: each range would scan the merged segments again |
| Spill to disk | Not built: it would compete with loads for the disk |
| Buffer a result until it is complete, and request large results tablet by tablet | Chosen |

A large scan discards about 16 MiB per node before it splits. A tablet whose result exceeds 1/32 of the heap is still
streamed from one node, whose failure fails the query; spilling would close that gap.

`ScanFaultTest` pauses or kills a node after each of its first 23 messages, and loses and duplicates messages.
