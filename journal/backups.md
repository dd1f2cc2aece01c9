# Backup and restore

## Problem

A backup meant stopping the cluster, and could only be restored onto the same set of nodes. An export with `SELECT` loses the
labels and the Kafka offsets, so gateways that resend would double their rows.

## The unit of reuse

Only the last option was built; the others lost on counter-examples.

| Option | Result |
|---|---|
| Segment files by hash, as repair exports them | No row work, but every merge makes its rows new again, and a retry on another replica can find other files. The backup would hold deleted rows and the literals of their conditions. A purged segment's `minSnapshot` would make it unreadable in a new cluster. |
| Rows as load segments, one version per restored tablet | Needs no change to the commit. Rows lose their transactions, so a restored label could not be reverted. |
| Rows of a set of versions, as merged segments without removed rows | Independent of compaction and of the replica. A restore does no row work. |

Deciding whether a later removal affects a stored part needs no record of removals: a version only loses rows, so equal row
counts mean equal rows. That fails for a cluster that was started from a copy of its directories, which has the same ID and
assigns the same versions again. Each index therefore has its log position, which the coordinators verify before a reuse.

## Restore

Having each replica download and install its rowsets would need its own acknowledgements, checkpoints and cleanup. Instead a
manifest can say that its segments cover versions 1 to V, and the rest is an ordinary transaction. With one transaction per
tablet, a failure repeats one tablet, and finished tablets are repaired and moved like any others. The table is in no database
until the last command.

Raising the ID counter above the restored IDs would not protect against IDs that the new cluster has already used, and would
break the epoch ranges. Subtracting a constant does, and is the same in every backup, so files stay reusable.

Label keys are hashes that include the database's ID, and their texts are gone. A lookup therefore also tries the IDs from which
the database has restored. Other databases pay nothing. Labels are copied whole by every backup, because finding the new ones
needs the same scan.

## Wrong guesses

- "The log index of the command" is no snapshot: a commit later in the same entry has that index, so its label would be in the
  backup without its rows. The versions are now taken at the end of the entry.

## Measurements

One run each, on three local nodes of an overloaded 8-core machine, to a local directory. The first backup includes class loading.

| | 1,000 rows | 20 million rows, 232 MB |
|---|---|---|
| First backup | 7.2 s | 2.3 s; 5.2 s of node CPU time |
| Next backup, after 1% more rows | 1.7 s | 0.7 s; 2.4 MB copied |
| Restore, three replicas | 1.8 s | 2.8 s; 3.7 s of node CPU time |

## Dropping one snapshot

Erasing a customer needs the old backups gone, and snapshots share files. Deleting unreferenced files races with a backup, which may run
in another cluster, and with a paused earlier drop.

| Option | Problem |
|---|---|
| A lock in the coordinators | Other clusters write to the same location |
| A lock file with an expiry | The promise would depend on a clock |
| Deleting only files of the dropped snapshot | A running backup reuses them, and the files of cancelled backups keep erased rows |
| **Numbered drops, which void overlapping backups** | An interrupted drop refuses backups until it is repeated |

File names are hashes of their contents, so a paused drop could delete a file that a later backup has written again. Files therefore
include the number of drops. `SnapshotDropperTest` pauses a drop at both steps. A drop's time with 100,000 tablets was not measured.
