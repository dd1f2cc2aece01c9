# Partial updates and UPDATE

## Problem

A partial row needs values that its loader does not have. Whatever supplies them must keep the promises of whole rows: no load waits or
aborts for another, a prepared load always commits, a revert undoes a load, and any mix of rowsets from different replicas is right.

## What they mean

This was decided before the code (5d1f9ed3), and `RowCompleterTest` has it as a model.

> A key's changes apply in the order of their commits, without the reverted loads. A change takes effect if it outranks the row so far.
> A partial one keeps that row's other columns.

So the values of a partial row depend only on its own and earlier versions, and on their reverts. No later load changes them, which is what
lets a merge store them. Applying changes in the order of their sequence values would keep more of a late change, but each late load would
then alter rows that are already merged, and the peers discard such a change too.

| Under | A partial update |
|---|---|
| Concurrent loads | Changes the row that precedes its commit, so it never conflicts. |
| A revert | Inherits again, as if the reverted load had never run. |
| An earlier snapshot | Has the values of that snapshot's reverts. |
| Repair | Travels with its mask and its segment's stamp, which says for which reverts the stored values hold. |
| A backup | Becomes a whole row. |

## Options

Only the last was built. The others lost on these counter-examples.

| Option | Problem |
|---|---|
| The loader reads the other columns, and the commit checks the tablet's version | It never commits beside other loads, and a prepared load could not promise its commit. |
| Replicas complete rows during the publish, as in Doris | A replica with a gap would stall its later versions, and a revert would leave its values in later rows. |
| Never complete: keep every row that supplies a column | Two sources with different columns would make each scan a join, forever. |
| A merge completes rows for good, and earlier loads can then not be reverted | Beside a stream of partial updates, only the last load could be reverted. |
| **A merge stores the inherited values and keeps the mask. Until then, and after a revert, reads compute them** | Erasure must wait for the merges, and a replica must notice a mix in which it did not. |

An incomplete segment is read as a segment with computed chunks, so scans, merges and backups needed no code of their own. Each small load
has keys in nearly every row group of the large segments, so all small loads are completed together: once, and not 16 times, for each merge.

## UPDATE

Its rows rank at its snapshot, like the tombstones of a `DELETE`, so a concurrent whole row replaces them as if the statement had run first.
That fails for a concurrent change that has itself built on the old row: it would win, and lose the statement's columns.

| Option | Problem |
|---|---|
| Rank at the commit | It overwrites a concurrent load with values computed from the old row, and brings back a deleted key. |
| Apply each column only if no later change has set it | A row's delete flag and rank would then depend on history that may be erased. |
| Fail if the tablet has changed | It never succeeds on a mirrored table. |
| **Fail, and run again, if a partial update, `UPDATE` or `DELETE` has changed the tablet** | A long statement starves beside frequent partial updates. |

It first wrote partial rows. An independent test then updated 3,000 rows of 60 KB, whose strings exceeded the memory for completion, so the
column could not be read until a revert. After an update of 3 million rows, two sums took 57 CPU-seconds instead of 1.3. The statement reads
its rows anyway, so it now writes them whole. 

Partial loads have since been bounded by bytes, as described below, but their first scan remains slow. On one node of an overloaded machine,
2 million of 3 million keys were updated, three times for each build. A scan of whole rows took 1.4 to 2.1 s there.

| Build | First scan, s | CPU seconds with the merges |
|---|---|---|
| Before | 21.7 to 22.8 | 50.0 to 56.6 |
| A merge reads no dictionaries ahead, and a scan keeps its lookups for the next column | 17.2 to 19.7 | 49.7 to 53.0 |

The two changes were measured only together. The merges take 55% of the samples and the scan 21%. Of the completion, 44% is looking up each key in all
segments, most of which are the load's own, and 27% is decoding the same dictionaries again. Completing the load's segments together by key range
would remove both for a merge, but not for a scan, which reads one segment after the other.

## Deleted keys and purges

A purge leaves the key of a tombstone. It could go only once no replica has an earlier row of that key, which is after the purge, so it would
take a second one. With a sequence column, or beside an `UPDATE` that has read the row, the row could then still return. An overwrite of the
table with itself already drops all tombstones in one commit, so the manual gives that step, and a test checks it.

## What went wrong

- Merges of unresolved loads drop their stamps. For a segment with completed rows, that would have made them incomplete after their
  predecessors were erased, so such segments now stay as they are.
- A backup reused a tablet whose versions had the same row counts. A revert can change an inherited value and no count, so a tablet with
  partial rows is now always copied.
- The first version completed row groups of 65,536 rows, whose inherited strings have no bound. Loads now write 2,048.
- That bounded no bytes: 3,000 rows of 60 KB still made a column unreadable with a heap of 768 MB. A loader cannot know what its rows
  inherit, and a reader needs the row groups before it reads any. So each key index now counts its strings by column and by power of two of
  their lengths, and a view divides the incomplete row groups until the longest strings that they could inherit fit 4 MiB. The maximum
  length alone would have let one string of 1 MB divide every load into slices of four rows. Measuring the real sizes would have made the
  first lookup complete a whole load.
