# The check of the promises before 0.4.0

[The promises](../docs/promises.md) of the new features had each been tested by themselves. This check ran them together on one cluster.
Its author wrote none of them. As in the [earlier checks](promise-check.md), the recorder and the checker are Python programs outside the
repository, which use only HTTP, the MySQL protocol and Kafka. They found no lost, doubled or wrong row.

## Method

Three coordinators, four nodes, a Kafka broker and an S3Proxy store share four cores and a private network namespace. The JVMs have only the quick
compiler and no warm-up. Tablets have a target of 50 KB, a partition lasts 15 s, and rows move to the store after 45 s. So each run has splits,
rewrites and moves.

| Tables | Clients | Rule |
|---|---|---|
| Sales, with two views and a storage policy, and receipts with a nested column | Pushes with timeouts from 10 ms, concurrent copies and late repeats; pushes and file loads with child tables; two-phase loads; `INSERT`; SQL transactions, some with a `DELETE`; reverts, deletes, overwrites and purges; added columns | A row exists from the commit of its load until its first removal. Every total, ranking, lookup, export and earlier snapshot equals the model at its snapshot. |
| A key table with a sequence column | Two writers of whole rows, deletions and partial updates; reverts; purges | Each key equals the replay of its changes in commit order, without the reverted loads. |
| Counters | Two clients with labelled `UPDATE` statements, beside partial updates | Each counter equals the number of its commits. |
| Events with a child table and a view, and a key table | Two routine loads of one topic | Each has a prefix of each partition, which grows with the snapshot and is complete in the end. |
| All | Backups, which are restored into another database | The copy equals the model at the backup's version. |

Other rules hold for all tables. A label has one commit and at most one `Success`. Rollbacks, disconnects, aborts, and invalid or truncated bodies never
commit. A read includes every commit that was known at its start. Valid requests fail only retryably, and no process exits. A push and a read
succeed within 30 s of a tolerated fault, and every operation ends within 120 s.

Commit indexes come from `information_schema.loads`, and must agree with the responses and with the order in real time. A revert or `DELETE` reports
none, so one index between the surrounding reads must explain all answers.

There are 18 faults. Processes are killed singly, in pairs or all together, stopped gracefully or paused, as are the broker and the store. A node or the
leader loses its internal traffic in one or both directions, or returns with an empty or old disk. A node is killed during a decommission.

## Results

The machine had a load average of 90 to 230 on 32 cores, so these runs say nothing about latency.

| Seed | Faults | Commits of labels | Checked reads | Kafka records | Reverts, deletes and purges | Exports | Restores | Rewritten tablets | Remote tablets | Tablets from splits | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 | 14 | 1,144 | 809 | 8,130 | 41 | 12 | 4 | 56 | 44 | 10 | 0 |
| 1 | 15 | 1,513 | 912 | 10,810 | 54 | 17 | 4 | 172 | 127 | 14 | 0 |
| 5 | 13 | 1,853 | 1,407 | 9,950 | 64 | 18 | 5 | 124 | 132 | 14 | 0 |
| 3 | 9 | 1,182 | 512 | 12,030 | 35 | 14 | 3 | 52 | 82 | 10 | 0 |
| 4 | 11 | 907 | 335 | 12,610 | 33 | 10 | 1 | 70 | 80 | 10 | 0 |

The first two runs had no added columns or decommissions. In each run but that of seed 5, the checker also had to reject 31 corrupted copies of the
history, and did. They include a doubled row, lines without their receipt, a wrong total of a view, a lost update and a stale read.

`cinder verify` with Kafka and a storage policy passed three times, with 13 faults and 6,117 committed batches. It now also has concurrent `UPDATE`
statements in a table that splits. That client reported a total that was changed from outside.

Errors of the check:

- A first run was abandoned. With the default JVM settings and a fraction of its cores, a node took 48 s to start, and an `UPDATE` exceeded the 120 s.
- Seed 2 first had 71 violations. Times were rounded to 0.1 ms, so the read after a `DELETE` did not count as later, and the search for its index failed.
- Seed 5 first had one. After a purge, a key table refuses a revert with `UNSUPPORTED`, and the rule expected another code. It now also requires that
  the purge overlaps the time since that load.

Not covered: the standby cluster, Avro, power loss, slow or full disks, overlapping faults of disks, dropped columns, upgrades, grants, and whether
purged bytes leave the disks. No fault was aimed at the moment in which an export publishes its files.

## Changes to fault tests since 0.3.0

The review read the removed and changed lines of the tests and of the simulation, and only the start of long changes.

| Change | Judgment |
|---|---|
| The simulation's multi-table client retried on one node. | Weaker, because no retry continued a transaction through another node. It hid no fault of progress. With one of four nodes paused, six random requests all avoid it in 18% of the attempts, so about one such transaction in 130 misses a deadline that allows about 25 attempts. A retry now uses all nodes but one paused node. With a first form of that, which avoided every paused node, 200 seeds passed. |
| `WorkPacerTest` expected a higher floor, and halved the contention. | The floor changed on purpose, but the heavier contention was no longer tested. The test now has both. |
| `BackupSnapshotTest` and `BackupTest` expect four tasks and files instead of three. | As strict. A backup has a new page file, the counts are exact, and the test damages that file too. |
| Seeds with small tablets also split, and many have views, key tables or rewrites. | Stricter, because a run must now also end its splits and complete its views. `BaseWorkloadTest` keeps the 60 seeds without those features. File loads have a new draw, so their traces differ from 0.3.0. All earlier defects are still detected. |
| `FileLoadFaultTest` has looser bounds for sorted runs. | The bounds of the earlier cases are unchanged. The new case checks only that a replica stores some bytes, and that it repairs none. |
| `PublishTest` counts log entries instead of watching a partial release. | As strict |
| Tests of feature levels 1 and 2, of the former rule of `cinder load`, of stored rounding errors, of the commit delay and of hidden comments are gone. | Their mechanisms were removed on purpose. The manual still described the hidden comments, and is corrected. |

The seed 18400232 still missed the deadline for its replica moves at the checked commit. It [now passes](bugs/convergence-failures.md).

## Fixes from the field test of 0.3.0

| Case | Result |
|---|---|
| A consumer quota of 100 kB/s, and six partitions of 3 MB | `CREATE ROUTINE LOAD` took 0.8 s three times, and each job loaded the later records. |
| Five paused brokers without a replica of the topic | The largest lag was 0.6 s. After the job had been idle for 14 s, it was 8.2 s. The cause was not examined. |
| Three racks, and all leaders in one | Each node fetched its 5 MB from the broker in its rack. |
| Eight jobs with a backlog of 60 MB on six brokers, and one node with a heap of 200 MB | All rows loaded in 21 s. The field report's 30 brokers were not tried. |
| The console behind a proxy that replaces a response with HTML of status 504, 502, 500 or 200 | It warns that the change may have taken effect, and a second click stores no second row. The banner names the proxy. A `KILL` can be repeated. |
| Failed loads in another database than the selected one | They are listed. |
| Two dead nodes and 80 tables | The header takes 159 of 647 pixels, and names the nodes first. |
| A certificate with five days left | The shipped alert fired for all six processes in Prometheus 2.42, and ended after the renewal. All ports served the new certificate, and no push failed. |

**A reload also accepted an expired or postdated certificate,** and every new connection then failed. A process now keeps its previous one, and
takes a postdated one once it is valid. It also keeps it if its own `tls-ca-file` trusted that one, and does not trust the new one.

## The repetition

Two more histories ran on 0eb1b0a0, each followed by `cinder verify`. They had 47 faults, 3,782 commits, 3,014 checked reads and 21,470 Kafka records, and no violation.
The checker rejected all 31 corrupted copies of each.
