# Standby databases

## Problem

The loss of a site lost everything since the last backup. A nightly backup cannot simply run more often: it visits every tablet, reads every
label, and restores only into new tables. The targets were 10 s of lag at full load and 80 ms, under 10% of the source's CPU, and a promotion
within a minute after which resent batches are there once.

## Options

None of the rejected ones was built, so only the chosen design has numbers.

| Option | Why not |
|---|---|
| Replay the source's log | The entries name tablets, nodes and incarnations of the source. Both clusters would need one layout, and the log would have to outlast any outage. |
| A change log of commits beside it | The source then holds state that grows while a standby is down, and a standby behind its end needs a full copy. Each new command must remember to write to it, or the standby diverges silently. |
| Frequent incremental backups into a repository | A third system, and work for every tablet and label in each step. |
| **The difference between two snapshots** | Chosen. |

Rows keep their versions through compaction, rewrites and tiering, so "versions 17 to 23 of this tablet" can be read at any later time. Partitions and
tables already record the index of their last change, for the snapshots of nodes. Only labels had no order, as their keys are hashes. They
got a ring of 4 million keys, which needs no acknowledgement and no cleanup, and falls back to the scan that backups use.

## Decisions

- **One commit per round, of ordinary prepared transactions.** Each changed tablet is one transaction, and a single command checks and commits them all.
  Committing tablets one by one behind a "published" snapshot would have needed a rollback at promotion, and a second read path.
- **Labels follow the commit.** A round can have 100 million. Written before the commit, they would need an undo. Staged as pages and applied afterwards,
  they only delay a promotion.
- **The standby numbers its own versions.** A rewritten partition has its rows in bucket tablets. Mirroring the load tablets would read each bucket tablet
  once per load tablet. Key tablets keep their numbers, because the rank of an updated row names one.
- **The source sends stored bytes** if a segment has at most 8 MB and a quarter of its rows are needed. The standby decodes and encodes.
- **Removals are sent as conditions,** unlike in a backup, where a `DELETE` copies its tablets again. The price is that a purge must run in both clusters.
- **Key tables send winners only,** as whole rows, with tombstones. Ranks never change, so the newest winner outranks all earlier ones. A revert breaks that, and a
  split moves rows, so both copy the table again. Sending superseded rows too would have tied the standby's history to the source's.
- **One cluster secret for both sites.** The internal transport then gives authentication, TLS, and simulated faults, no statement has a secret, and
  Kafka passwords decrypt after a promotion. The price is that the secret of either site controls both.
- **`READ_ONLY` is retryable,** because some gateways drop a batch on any 4xx.

## Measurements

**The target for the lag is missed at scale.** Two clusters of 120 real machines, 80 ms apart, took 333 pushes a second (4.2 GB/s) into one
table, and 500 MB/s from Kafka into 32 others. The totals of 3.4 billion rows were equal after the promotions of the first and the last run.

| Run | Round | Lag | Promotion |
|---|--:|--:|--:|
| Cold processes | 17 to 18 s | 18 to 36 s | 2.2 s |
| Warm processes | | 12 to 25 s | |
| Cold, with all tables at once, prefetched pages and twice the tasks | 13 to 16 s | 16 to 31 s | 9.5 s, right after the load |

An idle standby was 0.5 to 1.4 s behind. In the warm run, the source used 63.0 cores, against 65.2 to 67.9 without a standby, and its pushes took no longer. In the first run,
it refused 18% of its queries; that run does not separate the standby from the cold start.

The cause of the long rounds is unknown. Their length hardly depended on the backlog, which suggested groups of tables in turn, but the third run's changes, made
together, gained only about 15%. The standby's CPU and the driver's log were not collected. The remaining suspects are:

- One tablet is copied in order, over one TCP connection that is idle between rounds.
- A stored segment can have four times the needed rows.
- One slow replica costs a timeout of 4 s, because no fetch is hedged, and a round waits for its slowest tablet.
- Rounds do not overlap, which doubles their effect on the lag.

On one machine, each cluster had 4 nodes, and a proxy delayed each direction by 40 ms. It has no congestion window, so it flatters large transfers.

| Load | Lag, median and maximum | Promotion | Source's MB per CPU-second, with and without a standby |
|---|--:|--:|--:|
| Saturated, 249 MB/s on 8 cores, one run | 1.4 and 10.5 s | 2.1 s | 65.0, and no control |
| 20 MB/s, both clusters on 4 busy cores, two runs each | 1.2 s, and 4.6 and 6.9 s | 1.7 and 2.2 s | 24.7 and 26.3, against 24.3 and 25.4 |

The 10.5 s came after the load, when the source's reads shared the bulk threads with its deferred merges. Those reads then moved to the threads of repair; the saturated run was not
repeated. The maxima of the second row came with the first copy. The source's cost is within the noise of these runs.

With 520,000 tablets, no read of the source took more than 600,000 steps in `LeaderWorkTest`, like a node's first snapshot. The standby's commit was not
measured there. It has a transaction for each changed tablet, so up to 20,000 after a long outage.

The simulation finds a round that skips one label in 4 of 5 seeds, and a key table that ignores reverts and splits in 2 of 5.

## What went wrong

- Dropped tables and partitions first entered the standby's recycle bin, with the rows of the last round. A `RECOVER` after a planned switch then returned deleted
  rows, and doubled Kafka records. The bin no longer follows.
- All unpurged `DELETE` conditions went into one response. With 55 MB and a heap of 256 MB, the retries ended each leader of the source in turn. A round now has at most 8 MiB, and
  paging them would lift that limit.
- A backup of a standby lacked offsets and could lack labels. It is refused.
- The first design listed all 520,000 tablets of a first copy in one read. It now copies in passes of 2,000 tablets, and commits once a pass fits a page.
- A commit that advances a tablet by several versions made `FOR VERSION AS OF` wrong on paper, because the history subtracts one per commit. Each version is now recorded.
- In the simulation, a change of the source's leader failed the round, and with a fault each second rounds rarely finished. The client now finds the new leader. A
  restart of the driving node still fails its round.
- The check before a planned switch first compared wall clocks. It now waits for one further round.
- Errors of rounds went through the filter for row values, which hid exactly the messages that tell the operator what to do.
