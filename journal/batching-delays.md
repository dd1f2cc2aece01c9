# Waiting to share an fsync

## Problem

With eight clients, a push spent much of its time in three waits. The segment log waited up to 5 ms for further
prepares. Raft entries were up to 10 ms apart while any transaction was open, and each also waited up to 10 ms for the
pushes that had just begun. All three date from when every push reached every node.

## Comparison

Commit 6e45fec
selects the rules by system properties, and 7da0d03 removes the losing ones. Four clusters of 3 coordinators and
4 nodes ran at once, each on 8 vCPUs of one machine, with eight clients: 600 MB in 64 KB pushes, then 3.5 GB in 1 MB pushes.
**This is one run**; two more exceeded their time limit. Differences of about 5% may be noise.

| Raft entries | Log waits | 64 KB: MB per CPU-second | p50 ms | Pushes a second | Coordinator loops, ms per push | 1 MB: MB per CPU-second | p50 ms | Coordinator loops |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Wait for running pushes | Yes | 19.3 | 11.6 | 618 | 0.55 | 90 | 24.9 | 1.05 |
| **Wait for running pushes** | **No** | 19.8 | 6.8 | 981 | 0.51 | 85 | 21.9 | 1.08 |
| One in flight, 4 ms apart | No | 17.4 | 6.7 | 1,017 | 0.70 | 78 | 18.8 | 1.67 |
| One in flight, no timer | No | 15.5 | 6.6 | 1,054 | 0.93 | 76 | 18.7 | 1.81 |

## Decision

The segment log no longer waits. That costs its threads about 0.1 ms per push, and saves 3 to 5 ms of latency.

We expected plain group commit to win for Raft too. It costs 28% more CPU time at 64 KB for the same latency, and 12% more
at 1 MB for 3 ms less. So an entry still waits for running pushes. The spacing is removed: it mattered only beside
long transactions, which rarely commit within 10 ms. That case was not measured.

Without any wait, a 1 MB push still takes 19 ms here, so the waits were at most a quarter of its latency.

## What remains

A 1 MB push takes 11.7 ms of CPU time, against a target of 7.7: parsing and encoding 3.5, node event loops 2.6, merges and
their copies 2.6, compilers 1.3, coordinator loops 1.1 and the log 0.7. The parts also cover the run's final queries, so their sum is larger.

The profile at 64 KB is flat. Socket writes are its largest item, with 13% of a node's event loop. Fsyncs are only 7% of the coordinators'
loops, so sending entries to the spare follower less often was not built.
