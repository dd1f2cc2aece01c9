# Delete vectors

## Problem

Every scan evaluated every stored `DELETE` for every row, at about 9 ns each. After 256 deletes of one customer each,
`SUM(amount)` over 10 million rows cost 586 times as much as before.

## Design

A replica evaluates the removals of a row group once, into a Roaring bitmap in its chunk cache (167692a1). The result depends
only on the segment and the list of removals, so a hash of that list identifies it, and nothing is stored or invalidated.

- The list grows at its end, so a cached vector for a prefix needs only the new removals. Reverts have a vector of their
  own, because they are all combined in the first removal. A row group keeps four results, for scans that began earlier.
- Evaluation takes one batch per call, so a scan yields as often as before.
- Caching alone would leave the old cost to the first scan after each merge, restart or eviction. So the deletes that list
  values of a column share one hash lookup per row, and only the rows that it finds are evaluated.
- Purges and backups use the same evaluation and the same class.

Storing the vectors was not built. It needs a file format, checkpoints and repair, and saves only that first scan.

## Result

CPU ms per query, on four nodes that shared four cores of a busy machine. The two earlier runs have the code just before.

| Deletes | 0 | 1 | 16 | 256 | Ratio; the target is 1.5 |
|---|--:|--:|--:|--:|--:|
| Before | 51 | 261 | 2,235 | 51,010 | 1,001 |
| Before, again | 37 | 209 | 1,630 | 50,250 | 1,363 |
| After | 51 | 47 | 51 | 47 | 0.9 |

A ratio below 1 is noise. The cost of the first scan was not measured separately.

## Lifting the limit of 256

Every scan request carried all removals of its table, and each `DELETE` resent the whole list to every node. At the limit of
512 KiB, a query on 240 nodes would have sent 120 MB, and one day's 10,000 UUIDs did not fit.

Snapshots, scans, purges, backups and view repairs now carry one `DeleteRange`: the sequence numbers of the first and the last
delete. A node reads the deletes that it lacks from the leader, in pages of 1 MiB, and parses them once.

| Question | Choice | Rejected |
|---|---|---|
| Who supplies a missing delete? | The leader | The query's node: a restarted replica would get up to 64 MiB in one scan request |
| A delete of the range has been released | The scan fails with a retryable error | Skipping it: a replica that has not yet learned of a forced drop would return deleted rows |
| Expiry releases the oldest deletes while queries run | A node keeps its previous copy too | Failing those queries, once a day |
| A key list of 10,000 values | Its values are compared exactly from a vector, and leave the condition | Compiling it in each scan task, at about 1 MB each; digests alone, which collide at 10^13 rows |
| `store_id = 1 AND receipt_id = ...`, thousands of times | One key of both columns | One column, which made each row of that store a candidate for every delete |

`IN (SELECT ...)` is replaced by its values before the condition is stored, so a later change of that table changes nothing.

**Merges still keep deleted rows.** Dropping them would not release a delete, which needs every replica's confirmation, as in a
purge. And 10,000 customers a day are in nearly every large segment, so an automatic purge would rewrite the whole table each time.
Deletes without listed keys still cost the first scan of a row group 9 ns per row each.
