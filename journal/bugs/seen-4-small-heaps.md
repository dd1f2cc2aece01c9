# SEEN-4: nodes of 96 and 128 MiB ran out of heap

**Found by** the runs in [Scale](../scale.md). It was reproduced twice.

All runs had `--small-footprint` and at most 8 cores, which other work shared.

| Run | Heaps, MiB | Result |
|---|---|---|
| `bench --scenario overload --nodes 3 --coordinators 1 --request-timeout 1 --warmup 10`, on a disk, while the machine was overloaded | 128 | **One node ended with `OutOfMemoryError`** after a minute, just after it had refused two queries for memory. There is no heap dump |
| The same with heap dumps enabled, on tmpfs, and with less other work | 112, 128 | No exit |
| On a disk, with 3 cores for the cluster, stopped after 75 s | 96, 112, 128 | No exit |
| On a disk, with 8 cores, stopped after 80 s | 128, three times | No exit |
| The same with `--query-rate 150 --warmup 25` | 96, 128 | No exit |
| On a disk, three clusters at once on 6 or 8 cores | 96 six times, 128 three times | **One node of 96 MiB ended**, with a heap dump. The others had at most 60 to 88 MiB live |
| `day` on 20 nodes with 5,000 replicas, for 100 s with 5 faults | 96 | No exit. The final check failed, because its largest query exceeded the limit of a small node |

`stress` with its four kinds of stalled connections and unread responses, on one node of 512 MiB with default flags, answered all
7 dashboard queries. That is too few to exclude the missing response in a connection flood.

**Cause.** In the dump, three `SegmentMerger`s hold over 50 of 93 MiB in scratch arrays. One belongs to a compaction, which
reserves memory only for its inputs. Two belong to `RowsetExporter.extractRequestedVersions`, which serves the repair of a peer
that missed pushes. Those reserve nothing, and only the worker threads limit their number.

**Fix.** An extraction reserves an estimate of its scratch arrays and row groups in the pool of compaction. One may always run.
If a further one does not fit, the node sends the whole rowset, which needs no merge. So repair never waits for memory.

**Rejected.** A semaphore in `MergerPool`, or a queue of exports: the merges of a hanging disk would never return their permits
(PROMISE-10).

**Test.** `RowsetExporterTest`. The runs above fail too rarely to confirm the fix, and were not repeated.

**Cost.** While memory is scarce, repair sends more bytes.

**Unchanged.** A compaction reserves memory only for its inputs. The size of the heap limits how many run at once.
