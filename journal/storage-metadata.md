# Node metadata: one checkpoint and one install operation

## Problem

A node binds up to 20,000 tiny segments a second, holds 7,500 replicas, and must restart in seconds. Creating and syncing
a file had been measured at 0.47 ms of CPU, against 0.05 ms for a synced write into a zero-filled file, so a file or a
synced metadata write per segment was excluded by arithmetic. Doris's clone code also shows how many races there are
between publish, clone and compaction when each changes a tablet in its own way.

## Options

Only the first was built. The others were rejected on paper, so they have no numbers.

| Option | Assessment |
|---|---|
| A periodic checkpoint of all segment locations | Binding is a change in memory. A segment that is merged within a second never reaches any metadata. The cost follows the live segments, so the interval grows by 40 µs for each. |
| An edit log or key-value store | A write for every binding and merge, and a second log to truncate and to keep consistent with the first. |
| Self-describing files | A restart reads every file, and deletions within a shared file need tombstones. |

Lazy bindings are safe because the coordinator keeps each binding record until a majority reports it durable. The price
is that data files mean nothing without the checkpoint, so it is written twice.

The first sketch let a merged segment hold part of a version. Repair would then have had to transfer chains of
overlapping segments atomically. A rowset holds its versions whole, so any rowset can replace those that it covers,
whoever produced it. Publish, repair, compaction and reclamation became one operation without locks.

## What failed

- **A fixed delay of 10 ms between publish polls.** In the simulated test of 5,000 tiny loads, one response bound so many
  segments that the replicas reached their limit of 150 and refused prepares. Sixteen prepares now end the delay too.
- **Waiting for the hedge timer after an empty long poll.** An idle node had no poll outstanding for up to 200 ms, then
  bound a burst: 61 segments in a test with a limit of 40. It now polls again at once.
- **Deleting a rowset when a reader reported corruption.** A decoder bug would have been reported on all three replicas,
  and would have deleted all copies. Review found this, not a test. A report now only starts a checksum verification, and
  corrupt bytes stay until repair has replaced them.
