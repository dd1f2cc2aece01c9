# The Raft log, snapshots and timeouts on MicroRaft

## Preallocation

Every commit waits for an fsync of the log. An append that grows the file also has to sync the file's size. Three
alternating runs of 1,500 synced 300-byte blocks, on a shared machine with a load average of 6:

| Log file | p50, microseconds | p99, microseconds |
|---|---|---|
| Grows with each block | 214, 269, 220 | 446, 731, 618 |
| Grows by 256 KiB of zeros (chosen) | 155, 165, 176 | 343, 400, 492 |

The fsync stays on the event loop, where MicroRaft calls it. The leader sends before it syncs, so its fsync overlaps the
followers'.

## Snapshots

The first version used `RaftNode.takeSnapshot` and MicroRaft's own installation. Neither is used now.

- **Taking.** MicroRaft keeps a fixed number of entries before a snapshot. After two snapshots close together, that moves
  the start of its ring buffer backwards over discarded entries, and the leader then throws on each append to a lagging
  follower (5 of the first 1,300 seeds). `takeSnapshot` on a candidate also fails an assertion (6 seeds). `LogCompactor`
  now sets the snapshot itself, and takes one at each index where MicroRaft would.
- **Installing.** MicroRaft stores the snapshot before it truncates the log, which broke an index computation of ours in
  most seeds. Its source also shows a loop over every skipped index, which would not finish after a recovery has moved
  the index to 2^40. A follower now stores the snapshot and starts a new MicroRaft node from it.
- **Leadership transfer** throws if its target is removed meanwhile (3 seeds), so member changes wait for it.

MicroRaft logs most exceptions and continues, so the first of these surfaced only 30 entries later, as another exception.
The long runs therefore also collect its error log.

Each start restores the store from the last checkpoint and replays the log, instead of reopening RocksDB. That leaves one
recovery path for a crash, a disk error and a received snapshot. It costs a replay of about 20,000 entries, and a read of
the whole checkpoint to verify it. Neither was measured with a large store.

## Timeouts

The heartbeat timeout is 600 ms, on a clock that omits the process's own stalls. With 3 coordinators and 1 node, the
slowest of back-to-back one-row pushes after a signal to the leader took:

| Signal | Milliseconds |
|---|---|
| SIGSTOP | 710, 671, 710, 722 |
| SIGKILL | 710, 727, 716 |
| SIGTERM | 115, 108 |

With all four processes and 16 busy loops pinned to one core for 10 s, the term did not change, and the slowest of 213
pushes took 152 ms. No other timeout was tried.
