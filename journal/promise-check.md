# An independent check of the promises

The simulation and `cinder verify` share their assumptions with the code. This check uses neither. Its recorder and
checker are Python programs outside the repository, which use only `bin/cinder`, HTTP and the MySQL protocol.

## Promises

| Promise | Rule for the record |
|---|---|
| Atomic | A read has a batch's exact count and sums, or none of its rows. It has the batch exactly if its `snapshot` is at least the commit index. |
| Once | A label has at most one `Success`, payload and transaction. A duplicate answer means that this payload won, and a conflict that another did. |
| Durable | Every acknowledged batch is in the final read of each node and replica number. A prepared transaction can commit. |
| Visible, no gap | After any response shows a commit, every later read has it or fails, on any node and replica number. |
| Offsets | A read has a prefix of each partition's committed records. Row counts and `NextOffsets` form one linearizable counter. |
| Exact | A hash of all stored values equals that of the input, on each replica number. |
| Definite failures | Truncated bodies, aborted transactions and attempts with a definite failure are never visible. |
| No stall | During a tolerated fault, which lasts 7 s, each push and query on an unaffected node succeeds within 5 s. |
| Bounded | No process exits by itself, and valid pushes fail only retryably. |
| Catch-up | Within 120 s of each fault, every process is healthy and no replica lags. No job pauses or is cancelled by itself. |
| Reused labels | An aborted attempt's rows are never visible. Its stale requests neither load, commit nor abort the successor, except as the manual states for a sender on the same host. Requests by label are redirected until the commit, and those with `txn_id` never. |
| Overwrite | A read has exactly one whole generation of the partitions, never older than one already seen, also after old labels are submitted again. |
| Recovery | One intact coordinator disk of three answers nothing. After `recover --accept-data-loss`, nodes exit, all replicas agree, each batch is whole or absent, commits that the disk knew remain, and a prepared transaction is aborted. A retry loads exactly the lost batches, Kafka rows end up once, and no transaction ID or log index repeats. |

## Method

Three coordinators and four nodes each have a network namespace and a tmpfs. Clients send pushes (with concurrent and
late retries, conflicts, and truncated or stalled bodies), two-phase loads, labelled `INSERT`s, file loads, overwrites and
Kafka transactions, a fifth of which abort. Readers use both protocols, every node and every replica number.

There are 25 faults: SIGKILL of one, two or all processes; SIGTERM; pauses; symmetric, one-way and partial partitions;
old, empty and full disks of a node or the leader; a cancelled decommission; and stopping and recreating the Kafka job.

Reused labels have 71 scenarios, each with one stale request at one stage of the successor. It has the old ID, follows an
old redirect, abandons its redirect, completes an old upload, comes from another host or the same one, or competes for the
label. Each run does all 71 without faults, and then random ones under faults.

After each run, the checker must reject 28 tampered copies of the record, such as a doubled load or a stale read, and
13 after a recovery run. It rejected all of them in every run that reached its final reads.

## Results before 0.2.0

These runs use a newer recorder and checker, over HTTP only. Each disk is an ext4 image, so a power loss discards unsynced
writes. The 19 faults add that, deleted data files, one failed disk of two, a replaced leader and a reconnect burst to kills,
pauses, partitions, and old, empty and full disks. Pushes, two-phase pushes, file loads and a Kafka load run throughout.
With `target-tablet-bytes` at 3 MB, one partition grew from 1 to as many as 69 tablets.

| Promise | Added rule |
|---|---|
| Revert, delete | Each read after the answer omits exactly those rows, also after a retry of their load. |
| `AS OF` | It repeats an earlier result exactly, and is refused only after a purge of its table. |
| Purge | No result changes. Four batches are loaded, a node's disk is copied, their removals are purged, and the copy returns. |
| Lifecycle | Under `DROP`, `TRUNCATE`, `RECOVER`, `INSERT OVERWRITE`, `RENAME`, `SWAP`, corrections and purges, a database of two tables is one linearizable register. No old label loads again. |
| Backup | A restored table equals a query at the backup's version. After all batches are resent, each is there once, unless it was removed before. The resumed Kafka job has a prefix of each partition. |
| Joins, top groups | Star joins and `ORDER BY total DESC LIMIT n` equal the model's result at their snapshot. `EXPLAIN ANALYZE` showed both on replicas. |

| Seed | Commit | Faults | Committed batches | Answered reads | Kafka rows | Reverts and deletes | Purges | Restores | Replicas discarded from old disks | Wrong answers | Stall reports |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | a46bc821 | 2 | 436 | 383 | 25,750 | 19 | 7 | 2 | 0 | 0 | 0 |
| 2 | b422d639 | 7 | 1,210 | 772 | 68,150 | 51 | 12 | 3 | 0 | 0 | 2 |
| 3 | febdf702 | 7 | 1,865 | 1,202 | 72,550 | 104 | 24 | 6 | 37 | 0 | 0 |
| 4 | d47ad745 | 10 | 2,078 | 1,324 | 55,600 | 127 | 29 | 5 | 0 | 0 | 0 |
| 5 | 6d3a10df | 10 | 3,304 | 1,949 | 109,700 | 179 | 35 | 7 | 30 | 0 | 0 |

Together they had all 19 faults, at a load average of 20 to 45 on 8 cores. The checker rejects all 28 corrupted copies of
the first three records, and all 29 of the others.

**One full disk empties the recycle bin.** Seed 4 first failed: a node was full for 5 s, and five tables expired on all
replicas, two within 0.3 s of their drop. They had a few thousand rows at most, and the node lacked 620 MB. The manual documents
this, so the rule now accepts it, but only during that fault and if `RECOVER` reports the loss. That policy gave up
data that cannot be replaced for almost no space. Since baf3d10c, the bin stays if expiring it cannot restore the disk's reserve.

**Seed 2 failed the rule against stalls twice.** One node answered no query for 19 s, starting 9 s before another was paused.
Those were its first statements, and seeds 1 to 3 had `warm-up=false`; with the default it did not recur. Later, a query on each
node timed out after 6 s. They began just after the restart from a power loss, and before a disk was filled. We suspect cold
JVMs without CPU time in both cases, but have not shown it. In the other runs, the slowest probe during a fault took 2.0 s.

**A purge could succeed without erasing anything**, if its table was dropped before it had read its scope. The recycle bin
then kept the removed rows. Reading the code found this, and `RecycleBinTest` reproduced it. 37dc2af1 fixes it.

Errors of the check: the old-disk fault of a node did nothing in seed 2, so a run now fails unless it discards a replica.
One corrupted copy of seed 3 changed a corrected batch, and so missed its intended rule; it now changes the other batches.

Not covered: upgrades, the MySQL protocol, S3, `FOR TIME AS OF`, overwrites of single partitions, whether purged bytes leave
the disks, and overload. By the code, an old disk also discards the purged table's only replica if `replication_num` is 1.

### All faults on 32 cores

One run of 6735bb8c, with seed 1 and unchanged rules, had all 19 faults in 198 s on an idle machine. Most clients ran at three times their
rate on 8 cores. It had no violation, and the checker rejected all 29 corrupted copies.

| Committed batches | Answered reads | Kafka rows | Reverts and deletes | Purges | Restores | Replicas discarded from old disks | Most segments in a replica |
|---|---|---|---|---|---|---|---|
| 5,526 | 2,888 | 179,350 | 190 | 28 | 8 | 38 | 218 in one sample, while an empty node was rebuilt; otherwise at most 100 |

| Fault | Slowest push, s | Slowest query, s |
|---|---|---|
| A node is paused, isolated or full, or loses files or a disk | 0.07 | 0.08 |
| A node is killed, just after the restart from the power loss | 0.10 | 0.40 |
| The leader is killed | 0.04 | 0.04 |
| The leader is paused, isolated or full | 0.79 | 0.11 |

**Nothing expired early.** No coordinator logged an early expiry, and all 37 `RECOVER` statements succeeded. One returned a partition that
had been in the bin for the whole fault, but the record does not say whether it had a replica on the full node. The record also passes
without the rule's exception for expiry, and with a stall limit of 1 s instead of 3 s.

That fault fills the disk at once. By the code, a foreign file that leaves 5 to 15% of such a disk free, or grows through that range,
still expires the entries with data on that node, however little space they free. No run has tested that.

Observations that violate no rule:

- Purges that finished took 3 to 19 s, and nine attempts reached their timeout of 25 s during faults. One of those errors said
  `remainingWork={}`, although the manual says that it names what remains.
- In the 10 s until the failed disk was declared failed, repairs logged about 2,000 warnings.

Seed 2 repeated all 19 faults after the last fix, at dcfe20e3, without a violation. It had 5,140 batches and 2,578 queries, and its slowest
probe took 0.65 s. The checker rejected 29 of 29 corrupted histories.

### Review of the rules

The reviewer wrote neither the checker nor Cinder. The rules for answers are sound: they compare each batch with a model, and order reads
both by real time and by snapshot. The others are weaker than the promises. For each of these gaps, the checker accepted a corrupted copy of
the last record:

| Accepted corruption | Cause | In the real record |
|---|---|---|
| A partition expires while a disk has no free space | The exception for expiry predates baf3d10c. It tests neither whether the full node had a replica, nor whether expiry could help, and should be removed. | No expiry |
| Pushes take 2.9 s after the leader is killed | The limit is 3 s, and the promise about a second. | At most 0.79 s |
| A push that is in flight at that kill takes 7 s | Only probes that start during a fault count. | One of 2.3 s overlapped the node's kill, after the restart from the power loss; the other maximums are the same |
| No purge of the main tables finishes | Only loads must make progress. | 4 of 10 attempts finished |
| Top-group queries, and Kafka reads before the final ones, fail with HTTP 400 | Their errors are skipped. | None did |
| A truncated upload answers `Success` | Only the absence of its rows is checked. | All 146 were abandoned without an answer |

By reading:

- Only 11 of the 19 faults have a window for stalls. Old and empty disks and the replaced leader have none.
- Progress means that every batch loads, not that throughput stays near the capacity. The burst drained in under 5 s, including the restart.
- Of the bounds, only exits, HTTP 500, non-retryable errors and segment counts are checked, not memory or queues.
- A coordinator with an old or empty disk always has two intact peers, so an early vote would probably lose nothing. Likewise, no disk is lost
  together with the power, so one synced copy of the rows might pass for a majority.
- The random reader of lifecycle tables is never started. They are read once after each step and at the end, so few reads overlap a DDL statement.

## Results on release 0.1.0

The released code is aa4d8dd, which extends the last fix of 06d71b1. That commit differs from 63b7358 by two fixes, to the lag count and to node liveness after a recovery,
and a47fb0c differs from that by a comment. Each run but the last had 270 s of faults, and seeds 2 and 3 together had all 25 kinds.
A run had priority on 4 of 8 cores, at a load average of 8 to 36.

| Seed | Commit | Faults | Push requests | Answered reads | Stale requests under faults | Committed pushes, two-phase pushes, reused labels, inserts, file loads, overwrites | Kafka rows | Violations | Recorder timeouts |
|---|---|---|---|---|---|---|---|---|---|
| 1 | a47fb0c | 21 | 2,722 | 3,894 | 203 | 1,379; 132; 216; 181; 90; 103 | 11,356 | 0 | 3 |
| 2 | 63b7358 | 17 | 2,609 | 3,646 | 247 | 1,263; 111; 248; 165; 72; 85 | 10,893 | 0 | 2 |
| 3 | 63b7358 | 20 | 2,844 | 3,923 | 326 | 1,376; 116; 299; 172; 84; 93 | 11,565 | 0 | 0 |
| 2 | 63b7358 | 20 | 2,848 | 4,114 | 345 | 1,350; 121; 330; 180; 87; 99 | 11,058 | 0 | 0 |
| 1 | 06d71b1 | 20 | 2,801 | 4,101 | 329 | 1,418; 123; 298; 179; 84; 93 | 11,579 | 0 | 0 |
| 4 | aa4d8dd | 17 | 2,249 | 3,375 | 278 | 1,137; 93; 270; 147; 74; not counted | 7,799 | 0 | 0 |

The runs with recorder timeouts count as failed, through an [error of the check](#errors-of-the-check). Both seeds were
repeated once, with the corrected recorder.

| Fault | Slowest push or query on an unaffected node |
|---|---|
| One node is killed, paused, partitioned or full, or loses its disk | 0.30 s |
| The leader is killed or paused, or loses its disk | 1.05 s |
| The leader is partitioned in both directions, or accepts no connections | 0.90 s |
| All packets to the leader are dropped | 1.50 s, which exceeds "about a second"; 1.00 to 1.08 s in the other runs |

After all processes were killed, the cluster was healthy in 13.5 to 22.7 s.

Three recoveries in a row, under pushes, file loads and Kafka loads, passed at a6510ad, 63b7358 and 06d71b1. At 06d71b1, two
old disks lost 121 and 116 acknowledged loads, as the command warns, and a current disk lost none. After the retries, all
714 batches and 1,170 Kafka rows were stored once. A recovery took 11.4 to 17.6 s.

A fourth recovery at 06d71b1 left one node down, and failed the check. The client still chose among all four nodes, so 474
of its 1,960 retries had no answer, and the 9 lost batches with no answered retry stayed missing. Every answer was right.
With a client that uses only running nodes, that case passed at aa4d8dd.

At 63b7358, the interface program passed all 398 checks, on nodes with 512 MB heaps.

### Findings at a6510ad

**Replicas lagged for minutes after a move.** Seed 1 ended at its sixth fault, because 3 or 4 replicas still lagged after
120 s. By the code, an outgoing replica receives commits but no segments, so under load it has a gap until its removal.
Since c53ebc1 it does not count as lagging, and the same step took 7.5 s.

**The manual omitted a case:** a committed label is not redirected. The manual and the rule now say so.

### Errors of the check

- The client had another source address for each node, so nodes rightly refused reused labels. It now binds one address.
- The recorder did not take "it has committed" as the final answer to a rollback, and that client thread ended with a
  timeout. All five cases followed the documented commit by a sender on the same host. The other clients continued.
- The rule that no job stops reported the `STOP` that a fault itself had sent, in seed 1. It now excludes that interval.

### Not covered

Missing fsyncs and power loss, which a tmpfs cannot show; corrupt or slow disks; five coordinators and member changes;
rebuilding a dead node; broker failures; S3, valid Parquet and TLS; real proxies and Flink connectors; two-phase timeouts;
`CANCEL LOAD` and schema changes under faults; and DDL or moves that a recovery loses. About five pushes committed a second,
so these runs say nothing about overload or scale.

## Earlier runs

These had the first nine promises, 21 faults and 13 tampered copies, all of which the checker rejected in every run.

| Run | Commit | Faults | Push requests | Answered reads | Committed pushes, two-phase pushes, file loads | Kafka rows | Safety | Stalled requests |
|---|---|---|---|---|---|---|---|---|
| 1 | a3d396c | 5 | 2,106 | 2,836 | 1,037; 0; 58 | 7,803 | Passed | 0 |
| 2 | 086af5d with the SQL budget | 13 | 1,762 | 2,043 | 832; 88; 43 | 8,817 | Passed | 12 |
| 3 | 3684030 | 10 | 1,268 | 1,632 | 583; 65; 34 | 6,293 | Passed | 0 |
| 4 | d3c1105 | 9 | 1,411 | 1,871 | 709; 85; 35 | 5,934 | Passed | 15 |
| 5 | cdff1b7 | 9 | 956 | 1,286 | 438; 56; 25 | 4,653 | Passed | 0 |
| 6 | 3958084 | 5 | 756 | 944 | 325; 25; 21 | 3,763 | Passed | 0 |

A second program makes 395 checks of the HTTP API, input rules, limits and SQL with `curl` and `mariadb`. It compares
about 45 dashboard queries with SQLite, and found no wrong answer.

### Findings

**A leader that no node could reach stalled everything** for the whole fault (run 2), because it kept its Raft quorum.
The first fix transferred the leadership after 2 s without heartbeats, but only in a term that had received one. Run 4
defeated it: the isolated coordinator was elected again 30 ms after its transfer. The monitor now outlives a term. In
run 5, the slowest request of eight such faults took 2.62 s. A leader that only some nodes reach still stays.

**Compaction of wide strings killed all three replicas, also after each restart.** With heaps of 512 MB, 49 pushes of 8
rows of 960 KB were enough: a merge holds a decoded block of each input, but the policy sees only encoded sizes. A
compaction now stops at 24 MiB of buffered strings, and is repeated with half the fan-in. The same data directories then
started, and each replica returned all 392 acknowledged rows. Merges within a load or a repair still have no such bound.

**SQL requests had no shared memory bound.** With the new budget, 40 concurrent statements of 15 MB gave one answer and
39 retryable refusals.

**Two query bugs**, both fixed: `LPAD` to 1 MB over a batch exhausted the heap, and
`SELECT SUM(amount) AS amount ... ORDER BY SUM(amount)` was an error.

**Unexplained:** in run 1, the cluster needed 90 s after a node restarted on an old disk until all `/health` responses
were 200 and no replica lagged. Reads of every replica number were right from about 15 s on. That run did not record
which condition failed. Three repetitions took 10 to 30 s.

These were errors, although a dashboard author may expect them: a DATETIME literal that ends in `Z`, `WEEK`,
`STR_TO_DATE`, `SUBSTRING_INDEX`, `GROUP_CONCAT`, `APPROX_COUNT_DISTINCT`, `PERCENTILE_APPROX` and `NTILE`. Comparisons
with such a literal, `WEEK` and `SUBSTRING_INDEX` have since been added.

### Not checked

The load average was 16 to 52 on 8 cores, so the bound of about a second could not be judged; the slowest push after a
killed or paused leader took 0.67 to 1.77 s. A tmpfs cannot show a missing fsync. The runs had no group of five
coordinators, replica replacement, broker failure, S3, valid Parquet or TLS, and committed about five pushes a second.

### Repetition on the release

The same recorder and checker ran once per seed, with 240 s of faults each. Together, the runs had all 21 faults. The
checker rejected all 13 tampered copies of each record. The gaps under [Not checked](#not-checked) remain, except that the
load average was 4 to 29.

| Seed | Commit | Faults | Push requests | Answered reads | Committed pushes, two-phase pushes, file loads | Kafka rows | Safety | Stalled requests |
|---|---|---|---|---|---|---|---|---|
| 1 | 6a61669 | 19 | 2,456 | 3,128 | 1,171; 118; 76 | 9,973 | Passed | 0 |
| 2 | 6a61669 | 21 | 2,517 | 3,279 | 1,225; 123; 83 | 10,410 | Passed | 0 |
| 3 | 6a61669 | 19 | 2,347 | 3,011 | 1,136; 101; 71 | 10,079 | Passed | 0 |
| 4 | 53be814 | 21 | 2,546 | 3,317 | 1,271; 87; 88 | 9,615 | Passed | 0 |

At 6a61669, the slowest push after a killed or paused leader took 0.55 to 1.23 s. With a leader that no node could reach,
the slowest request took 1.75 to 2.24 s, which exceeds the promised "about a second" but not the checker's 5 s. After a node
restarted on an old disk, the cluster was healthy in 4.3 to 6.4 s, so the 90 s of run 1 did not recur.

Also at 6a61669:

- The interface program passed 392 of 398 checks, on nodes with 512 MB heaps. The other six are errors for functions that
  Cinder lacks: `YEARWEEK`, `STR_TO_DATE`, `GROUP_CONCAT`, `APPROX_COUNT_DISTINCT`, `PERCENTILE_APPROX` and `NTILE`.
- `cinder verify --duration 90s`, with seed 255597396, found no violation in 7 faults, 2,769 commits and 1,591 reads. It
  had no Kafka load.

### Repetition with relays

The nine promises were unchanged, and so were the clients, faults and checks. Seeds 1 to 3 had 240 s of faults, and together
all 21 kinds. Seed 4 had 200 s of only three faults of the leader. Runs shared a 32-core machine with each other and with the
simulation. The checker rejected all 13 tampered copies of each record.

| Seed | Commit | Faults | Push requests | Answered reads | Committed pushes, two-phase pushes, file loads | Kafka rows | Safety | Stalled requests |
|---|---|---|---|---|---|---|---|---|
| 1 | 59e40d4 | 19 | 2,470 | 3,068 | 1,195; 128; 71 | 9,973 | Passed | 3 |
| 2 | 59e40d4 | 21 | 2,488 | 3,263 | 1,217; 116; 83 | 10,557 | Passed | 0 |
| 3 | 59e40d4 | 20 | 2,445 | 3,148 | 1,214; 118; 77 | 10,391 | Passed | 0 |
| 4 | 59e40d4 | 18 | 2,205 | 3,225 | 1,105; 89; 76 | 7,706 | Passed | 36 |
| 1 | 021afba | 22 | 2,616 | 3,408 | 1,284; 135; 91 | 10,261 | Passed | 0 |
| 2 | 021afba | 22 | 2,705 | 3,636 | 1,358; 115; 97 | 10,367 | Passed | 0 |
| 3 | 021afba | 22 | 2,626 | 3,442 | 1,303; 106; 92 | 10,643 | Passed | 0 |
| 4 | 021afba | 19 | 2,554 | 3,822 | 1,313; 110; 99 | 8,068 | Passed | 0 |

**Relays had brought back the stall of an unreachable leader.** One fault drops all packets to the leader's internal port,
so only the connections that the leader opened still work. At 59e40d4, 8 of its 12 injections stalled requests for over
4.6 s, and three of them for the whole fault. The leader transferred its leadership only when a relayed heartbeat arrived.
By the code and the timing, a relay works only if the leader happened to open both of its connections to that follower.
The simulated network has no connections, so it cannot show this. At 021afba a timer starts the transfer again, and the
slowest request of 13 injections took 2.03 s. That still exceeds "about a second".

Also at 021afba:

| Fault | Slowest request of each injection |
|---|---|
| The leader is killed or paused | 0.51 to 0.78 s |
| The leader reaches its peers, but no node | 0.37 to 0.74 s; it was 1.75 to 2.24 s without relays |
| The leader and a node are isolated together | Pushes 0.55 to 0.69 s, reads 2.51 to 2.88 s |

Only at 59e40d4:

- The interface program passed all 398 checks, on nodes with 512 MB heaps.
- `verify --duration 180s` with Kafka and broker restarts, seed 925342876, found no violation in 10 faults, 3,571 commits,
  2,168 reads and 774 comparisons of offsets.

The gaps under [Not checked](#not-checked) remain. The two-phase client names its transactions by ID and never reuses a label,
so these runs do not check the redirects for reused labels.

### Two faults of the leader again

At 1393d1a, [relays](leader-failures.md) use Raft's connection, and [hedges](slow-node-recovery.md) go to the slowest scans.
The author of both changes ran seed 4 with only these faults, three times each, so this run is not independent. It had no violation.

| Fault | Slowest request of each injection, s |
|---|---|
| The leader accepts no packets on its port | 0.94, 1.33, 0.60 |
| The leader and a node are isolated together | 0.72, 0.65, 0.73 |

An earlier run of the same seed had no CPU priority, at a load average of 37 to 55. It was safe, but six requests took over
5 s, four of them before the first fault.
