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

## A restarted node

At 67 pushes and 100 queries a second on 8 cores, a node's restart raised push p99 on the other nodes to 1.6 s, and three
queries timed out ([push-overhead.md](push-overhead.md)). The restarted node got its full share of the scans at once, with
uncompiled operators and an empty cache. Routers now raise its share with the square of the time, over 30 s. One run then
gave a push p99 of 126 ms, a query p99 of 233 ms and no failed query. The machine was also quieter in that run, so not all
of the difference is this change's. The target of 100 ms is still missed: the starting JVM shares the same eight cores.
