# Large aggregates are divided by rescanning

## Problem

On 240 machines, `COUNT(DISTINCT customer_id)` of nine stores failed with `LIMIT_EXCEEDED`: the receiving node held every distinct value.

## Options

| Option | Outcome |
|---|---|
| Spill on the receiving node | Not built. All rows would still pass through one node, and its disk serves loads |
| Several passes on the receiving node, each for a range of hashes | Not built. It bounds memory, but one node still merges everything |
| A shuffle, in which each replica streams to all reducers at once | Not built. One slow or dead reducer stalls every replica, and a dead replica leaves each reducer with a different part of its rows |
| Reducers that each scan for their own range of hashes | Chosen |

A reducer is an ordinary scan whose input is a distributed scan. So paging, memory accounts, fair queues, failover and the rule that
a tablet counts exactly once all apply unchanged, at both levels. It has no state that another node needs, so any node can repeat it,
and a partition that is too large is replaced by four.

**The price is one scan of the key columns per partition.** A replica could keep the other partitions of its result for the reducers that
follow. That would be only a cache, and would change no protocol. It is not built.

## Rules

- A query starts on its own node, and is divided once its state exceeds a quarter of its memory.
- With few groups, the hash covers the `DISTINCT` values, and the receiving node adds up the counts. Otherwise it covers the group keys,
  and reducers apply `HAVING` and `LIMIT`.
- Reducers read tablet by tablet, each from another position. Otherwise every replica would run all of their scans at once.
- A reducer gets no hedge, because that would repeat the scans of all tablets. So a slow reducer delays its query, and a paused one does
  until the coordinators declare it dead.

## Wrong guesses

- **That a check between input batches suffices.** One round of buffered input grew the state from below a quarter of the limit to
  beyond all of it. In two more cases the buffers filled the limit before the first row was merged. Any `LIMIT_EXCEEDED` of the local
  attempt now starts the division.
- **That 16 reducers at a time suffice.** On 240 machines, a count of 54 million customers for each of nine stores, in 3 billion rows,
  had not ended after 70 s, while repairs overloaded the cluster. By arithmetic it needs 256 partitions, and so 256 scans. Up to 64
  now run at once; that has not run on real machines.

## Measurements

Five nodes with heaps of 1 GiB shared four contended cores, and had 17.7 million rows.

| Query | Partitions | Time |
|---|--:|--:|
| 1.6 million distinct customers | Not recorded | 1.3 s |
| 17.7 million distinct pairs | 5, which all failed, and then 20 | 10.4 and 8.1 s |

The local attempt of the second took 1.9 s. `SpreadAggregateTest` compares twelve queries with a node that has enough memory, and kills or
pauses a reducer at four moments.

## A later fault

`QueryMemoryTest` failed once, and passed in 31 repetitions. A loop of only its last query then failed in 14 of 76 runs. The division started only at the query's own
limit, but its scans on the same node could reach the node's limit first, which has another error code. Both now start it, and 79 of 79 runs passed.
