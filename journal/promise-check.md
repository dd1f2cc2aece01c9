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

## Method

Three coordinators and four nodes each have a network namespace and a tmpfs. Clients send pushes (with concurrent and
late retries, conflicts, and truncated or stalled bodies), two-phase pushes, file loads and Kafka transactions, a fifth
of which abort. Readers use both protocols, every node and every replica number.

There are 21 faults: SIGKILL of one, two or all processes; pauses; symmetric, one-way and partial partitions; and old,
empty and full disks of a node or the leader. After each run, the checker must reject 13 tampered copies of the record,
such as a doubled load or a stale read. It rejected all 13 in every run.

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

## Findings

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

## Not checked

The load average was 16 to 52 on 8 cores, so the bound of about a second could not be judged; the slowest push after a
killed or paused leader took 0.67 to 1.77 s. A tmpfs cannot show a missing fsync. The runs had no group of five
coordinators, replica replacement, broker failure, S3, valid Parquet or TLS, and committed about five pushes a second.

## Repetition on the release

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

## Repetition with relays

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

## Two faults of the leader again

At 1393d1a, [relays](leader-failures.md) use Raft's connection, and [hedges](slow-node-recovery.md) go to the slowest scans.
The author of both changes ran seed 4 with only these faults, three times each, so this run is not independent. It had no violation.

| Fault | Slowest request of each injection, s |
|---|---|
| The leader accepts no packets on its port | 0.94, 1.33, 0.60 |
| The leader and a node are isolated together | 0.72, 0.65, 0.73 |

An earlier run of the same seed had no CPU priority, at a load average of 37 to 55. It was safe, but six requests took over
5 s, four of them before the first fault.
