# The recycle bin, the audit log and table changes

## Problem

`DROP TABLE` was final and appeared in no log, and replacing a table's rows needed an export and a file load. Only the chosen
designs were built; the others lost on counter-examples.

## Recycle bin

A dropped partition already kept its replicas for five minutes, for running queries. An entry of the bin only postpones their
removal, so no row moves. Four things did not follow by themselves.

| Case | Resolution |
|---|---|
| A new table commits a label of the dropped one, which is then recovered. Its retry would load again. | A label record lists each table's commit. A key per table would need a scan, or a lookup per table, to find conflicts. |
| Rebuilds and decommissioning skipped dropped partitions, which is harmless for minutes but not for a day. | They move recycled tablets too. Balancing does not. |
| A node frees space some seconds after a removal, so expiring "while the disk is full" empties the bin. | The leader counts the bytes that it has released until the node reports them, for at most 30 s. |
| A purge of a dropped table times out, and its repeat no longer finds the table. | The entry stays as a name without data. |

Earlier snapshots need no further records: for each key, the partition at a snapshot is the first one recycled after it, or else
the current one. A `RECOVER` breaks that order, and so starts the history anew. The bin and the history share one retention.

## Audit log

| Option | Result |
|---|---|
| The user and the text in each command | Atomic, but changes twenty commands, and misses those added later. An overwrite or a purge has several. |
| One entry after the statement | A node that fails in between leaves a change without an entry. |
| An entry before the statement's first command, and the outcome afterwards | Built. Two more commits per statement, and an outcome can stay unknown. |

Literals are hidden unless the kind of statement is known to be harmless. Error messages are omitted, because they quote values.

## Names

Loaders find a table in their cached catalog and begin by its ID. After a swap, a push to another node would have gone to the old
table, with `Success`. A begin now states its catalog version. Without that check (`STALE_TABLE_NAME`), 5 of 5 seeds fail.

`CREATE TABLE AS` fills a table under a reserved name and renames it. Under the final name, a node failure would leave an empty
table, which a retry with `IF NOT EXISTS` accepts.

`INSERT OVERWRITE` could keep concurrent pushes by committing a removal of all earlier transactions with its rows. The old rows
would then stay in every scan's segments until a purge, so it replaces partitions, and aborts on a conflict.

## Measurements

Milliseconds, as the range of three runs on four local nodes with 512 MB heaps, on a heavily loaded machine. The tables have 10
partitions of 4 buckets. The small one ran first, in cold JVMs.

| | 1,000 rows | 10 million rows |
|---|---|---|
| `DROP TABLE` | 35 to 173 | 10 to 29 |
| `RECOVER TABLE` | 94 to 211 | 15 to 40 |
| `TRUNCATE` of a partition | 69 to 166 | 16 to 41 |
| `RECOVER PARTITION` | 68 to 121 | 28 to 49 |
| `RENAME`, `SWAP WITH` | 34 to 112 | 15 to 24 |
| `MODIFY COLUMN`, `SET` | 45 to 237 | 13 to 32 |
| `CREATE TABLE AS` | 232 to 570 | 1,502 to 2,512 |
| `INSERT OVERWRITE` | 271 to 413 | 1,375 to 1,751 |
| Bucket or replica count, in a later run | 16 to 87 | 15 to 31 |
| Until every tablet has a fourth replica | 2,254 to 2,870 | 2,612 to 3,205 |

That run also found a wrong guess: a guard against loads that divide their rows by an old bucket count stalled restores, which
address tablets by index. It now applies only to tables without shared tablets.
