# Checking every answer from several client machines

**Problem.** The first run on 240 machines checked no query, and 97% of the queries of `cinder bench` asked for one store.
`AnswerChecker` keeps the totals of four fixed queries in the process that also sends every batch. With random stores it
would need 4,600 x 120,000 groups, and with several clients it would not know the others' batches.

| Option | Result |
|---|---|
| Bounds from the clocks: batches acknowledged before the query, and sent before its answer | Not built. At 667 pushes a second, clock skew and latency leave hundreds of batches between the bounds, so a partly visible batch passes. |
| Clients exchange per-batch totals | Not built. A batch has about as many store and product groups as rows. |
| Batches assembled from a pool with known totals | Not built. Repeated rows would compress too well, and give views too few groups. |
| **Generate the batches again, in commit order** | Chosen. A push now returns its commit index, and a query already had its snapshot, so each answer has exactly one right value. |

The report splits the stores into 32 shards, and each shard passes over all batches. That is affordable only because a
receipt's lines have their own seed: skipping another shard's receipt takes two random numbers. This changed the rows of a
seed, but not their distributions.

The machines' counters come from the servers' own `/metrics`, not from an agent, so a run needs nothing on a node's machine
except the source of the file load.

**Limits.** The log first held every row, about 1 KB for 100 products, which at 5,000 queries a second was too much to collect and
to keep in memory. A ranking is now a 64-bit digest, beside the rows that tie at its limit. The largest store's shard has 14% of the rows, which bounds the speedup
of the check at about 7. Snapshots are compared with earlier responses only within one client.

`SnapshotCheckerTest` shows that the check fails for a lost batch, an early batch, each changed value and a missing group.
