# Reverts, deletes and earlier snapshots

## Problem

Removing 100 bad rows needed a partition overwrite. Running pushes either cancelled it or, with `overwrite_force`, were
discarded: 50 of 150 acknowledged pushes in one trial.

## Where a removal lives

Only the last option was built; the others lost on counter-examples.

| Option | Result |
|---|---|
| A tablet version with a predicate, as in Doris | Needs a majority of every tablet of the table, and so a time that grows with it. Merges combine versions that are not adjacent, so they could not drop such a version. A revert does not know its tablets once its binding record is released. |
| A coordinator record with each tablet's version at its commit | One log entry, but of a size that follows the tablet count, in the log and in every snapshot. |
| A coordinator record with a set of transaction IDs | One form for both statements. Segments already map each version to its transaction. |

"Committed before the delete" is every allocated ID except the open and the reserved ones. The reserved ones are easy to
miss: a short push takes an ID from a range that was logged earlier, so a push that starts after a delete can have a lower
ID. The simulation has that mistake as the defect `DELETE_RESERVED_IDS`.

A stored predicate runs in every later query, so one that overflows on one row would make the table unreadable. The count
before the commit refuses it, but a load can commit in between. Scans therefore bisect a failing batch, and keep the rows
for which the predicate fails.

## Version history

Rows keep their versions through merges, so an earlier snapshot needs only the earlier tablet versions.

| Record of a commit | Writes | Read of a day-old snapshot |
|---|---|---|
| One per table | 1 | Up to 6 million records |
| One per tablet | 32 for a table without shared tablets | One seek per tablet |
| One per partition, with all its versions after every 64th | 1 per partition | One seek and at most 64 records per partition |

The last is built. One further record per commit, numbered consecutively, serves expiry and the bisection by time or log index.

## Erasing bytes

An overwritten email address was still on all three disks after 13 minutes: in recycled logs, and in the unused parts of shared
files. A purge rewrites the segments with removed rows, and then replaces every file that is not entirely live.

A running query from before a removal must not read an erased segment. Such segments are copied to peers and merged, so the guard is a footer field.

A replica that has finished can fetch a merge from one that has not. Passes therefore repeat until two in a row find nothing.

Erasing during ordinary merges is not built: it would put predicates on the path of every load.

## Releasing removals

At first removals outlived a purge, so a table took 256 deletes in all, and their literals stayed on the coordinators. With 20
deletes, a scan of 20 million rows took 1.5 s instead of 0.28 s. After a purge that releases them, it takes 0.25 s.

A release needs proof that no old disk brings the rows back.

| Option | Result |
|---|---|
| A mark on every rowset | Our first guess, and the reason to postpone this. Checkpoints, repair and merges would all carry it. |
| Keep the removals, but send them only to old disks | Keeps the literals. |
| The applied log index in each disk's checkpoint | Built. After the erasure, every disk writes one beyond a barrier entry. A starting node discards the table's rowsets on a disk below it. |

Two holes remained. A node can return with an old disk between its check and the release, so the release names the checked
incarnations; `PurgeFaultTest` fails without that, and without the discard. An old disk's pending parts are not rowsets yet, so
the release also waits until their binding records are gone.

Each coordinator then compacts its store, takes a snapshot and deletes the earlier ones, which removes the literals.

The cost is that any restart repeats the passes. With a fault every 10 to 30 s, one purge ended only with the faults, after 142 s.

## Measurements

One run each on three local nodes of a heavily loaded machine, so only the orders of magnitude count.

| | 1,000 rows | 20 million rows |
|---|---|---|
| Revert of one label | 39 to 67 ms | 14 to 55 ms |
| Delete, with its count | 108 to 206 ms | 94 to 217 ms |
| Purge during pushes | 3.5 s | 11 to 12 s |
| Full scan: no removal, three reverts, also three deletes | 42, 33, 41 ms | 62, 83, 195 to 298 ms |

## Wrong guesses

- The first scan filter gathered the remaining rows before each condition, to evaluate no row in vain. With three deletes, the
  full scan took 500 to 528 ms. Evaluating whole batches, and moving the rows between matches together, about halved that.
- The first version kept the newest expired change among the history records, as the start of the history. Two tests that
  require an empty history in an idle cluster failed. It is now one record of the state, which also simplified expiry.

## The cost for other tables

Runs differ by more than the limit of 2%, so we counted profile samples instead. During 20 GB of pushes and the reference queries on 24 nodes, stacks with
code for the version history, removals, purges, the recycle bin, the audit log or backups were 103 of 38,644 samples outside the query threads, and 3 of 25,435
inside them. That omits indirect costs, such as RocksDB's work for the history records.
