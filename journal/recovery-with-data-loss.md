# Recovery with data loss

`coordinator recover --accept-data-loss` had only directed tests, all with a survivor whose log was a prefix of the true one.
When the simulation first recovered in every seed, 14 of 200 failed.

## Entries that never committed

Twelve seeds gave wrong answers: rows without a label, doubled rows, and Kafka rows that disagreed with their offsets.
Recovery applied the survivor's whole log, because any entry might have been acknowledged. But a leader that was cut off
appends commits that the next leader replaces, giving the same tablet versions to other loads. The nodes then held one
load under a version that the recovered state attributed to another.

| Option | Result |
|---|---|
| Nodes discard a version whose transaction differs | Not built. The rows of the replaced commit have been deleted, so the tablet would never be readable again. |
| Store the commit index only with the next entries | Not built. A recovery would lose the last acknowledged load even if the survivor had acknowledged it itself. |
| Also write it after each commit, without a sync | **Built.** It costs one write to the page cache per commit. Only a power loss on the survivor loses the last batch of entries. |

## Columns that were added in lost entries

In two seeds compaction never finished. Merged segments carried a column that the recovered schema had never had, so merges
waited for a schema change. The next `ADD COLUMN` would have reused that column's ID, and with it the stored values. A
new epoch now skips 10,000 column IDs.

## A sole voter behind its learners

The next 400 seeds found a group that never elected a leader. After a recovery, the survivor is the only voter. It sent an
entry to a learner, failed to sync it, and at its restart took the learner's longer log as proof of a lost disk. A sole voter
now syncs before it sends.

Three more failures were errors of the harness. It read replicas below the scan service, which checks the epoch, and it
chose a survivor with both metadata copies corrupt.

## Lost moves

Recovery rolls placement back. If a tablet had moved away from all its holders since, they had deleted it, and its new holders
then deleted it as unassigned. `LostMoveTest` lost its row that way.

| Option | Result |
|---|---|
| A node with such a replica refuses to start | Not built. One lost move would keep a node down, and the operator could do nothing with its files. |
| Nodes keep unassigned replicas, and repair asks every node | Not built. It needs a second rule for when to delete them. |
| Nodes report their tablets, and become outgoing holders | **Built.** An outgoing replica already is a repair source that stays until the current ones are complete. |

Reading the code showed a second way to the same loss: a node of the old epoch could read its assignments before its next
heartbeat fenced it. That read now needs the current incarnation.

## A sole voter while its learners download

A [run with 100 million labels](scale.md) suggested that such a voter commits nothing. That did not reproduce. In `RestartTest`,
it commits and reads while both downloads are blocked. So did a real one with 500,000 labels, whose learners were paused for 24 s
during their downloads. A learner is not healthy until it has caught up, and `cluster start` and the benchmark wait for all
processes, so that run had no client in those 46 s. It was not repeated with 100 million labels.
