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

## What went wrong

- The first design listed all 520,000 tablets of a first copy in one read. It now copies in passes of 2,000 tablets, and commits once a pass fits a page.
- A commit that advances a tablet by several versions made `FOR VERSION AS OF` wrong on paper, because the history subtracts one per commit. Each version is now recorded.
- In the simulation, a change of the source's leader failed the round, and with a fault each second rounds rarely finished. The client now finds the new leader. A
  restart of the driving node still fails its round.
- The check before a planned switch first compared wall clocks. It now waits for one further round.
- Errors of rounds went through the filter for row values, which hid exactly the messages that tell the operator what to do.
