# Kafka offsets and task assignment

## Problem

Each record must load once while task nodes are killed, or paused past their replacement and resumed. Consumption must
resume within 5 s of a node failure, but the cluster declares a node dead only after 10 s. The alternatives below were
rejected by reasoning; only the chosen design was built.

## Safety is one check

`CommitRoutineBatch` commits only if the job epoch and the start offsets equal the stored ones. So assignment needs no
lease and no log entry. The leader keeps it in memory, moves partitions after 2 s of silence, and a wrong guess costs
one aborted batch. A replicated assignment would have tied recovery to the 10 s verdict.

A task never resolves an unknown commit outcome. It ends, and its successor reads the stored offsets. That costs up to
one poll interval, and leaves one recovery path for every failure.

## Smaller decisions

| Question | Alternative | Counter-example | Choice |
|---|---|---|---|
| Lag in `SHOW` | The monitor's last sample | A client writes records, sees a lag of 0, and queries too early. | Ask the broker in the statement. |
| Start of a new partition | Its first retained offset | Retention deletes records before discovery, and nobody is told. | Offset 0, so that the gap pauses the job. |
| An invalid record with no tolerance | Abort its batch | Resetting the offset past it also skips the valid records before it. | Commit the records before it, then pause. |
| `max_filter_ratio` | For each batch | A 200 ms batch can be one invalid record. | Over the error window, checked in the commit. |
| `OFFSET_BEGINNING` when offsets are stored | Refuse as a repeat | Running the same `CREATE` after `STOP` would fail. | A default applies only where nothing is stored. |
| `sasl.jaas.config` | Pass it through | It names a class for the server to load. | Build it from a user name and a password. |

## Transforms

Doris treats a field without a column as text, and SQL computes with text in floating point. `id = code + 2` would then
store 9007199254740994 for the code 9007199254740993, and `amount = price * 100` would reject ordinary prices as
inexact. So the planner binds the expressions twice, and parses a field as a decimal if all its uses are numeric.

## Truncation within one leader epoch

Kafka's own check compares leader epochs, which a broker that is restored from a backup reuses. The protocol has no
checksum of a log prefix, so each position stores the checksum of its last record, and a starting task fetches that record
again. The test replaces a partition's segment file with that of another topic.

At first only a starting task compared the record. The client reconnects by itself, so an outage that was shorter than the
request timeout ended no task, and the new records before the old position were skipped silently.

| Option | Result |
|---|---|
| Fetch the previous batch's last record again after each batch | Not built. It misses a truncation to an offset within the batch, and adds a fetch to every batch. |
| Compare after every new connection, and discard the poll that made it | **Built.** Reusing an epoch takes a restart, which ends all connections. The client reports them only in its metric `connection-creation-total`. It costs nothing while connections last. It was [later narrowed](bugs/promise-8-slow-kafka-link.md) to the partitions of that connection. |

The same change closed two smaller holes. A missing record was always blamed on compaction, and a log that was too short
at the check could grow past the position before the next fetch.

That check first paused healthy jobs: 13 of 20 resumes with 8 partitions and 2 MB of backlog each. It assumed that the client
reports a next offset only for partitions that advanced. But a response that reaches its size limit is empty for the other
partitions, and the client reports those too, without a leader epoch. So the record counts as missing only once the offset
has passed it. The same wrong assumption replaced stored leader epochs by none, which turned off Kafka's own check.

A job that had loaded nothing had no record to compare. Its first task could have read one, but a paused job has no task, so
the statement that sets the start reads it.

## Schema changes

A job without `COLUMNS` mapped fields to the table's current columns, so `DROP COLUMN` with `ADD COLUMN` shifted them. The
job now stores the columns of its creation. That alone moves the fault: a producer that follows the new schema sends the
same number of fields, which shift the other way. So an equal column count pauses the job. With another count, the field
count of each record already rejects the wrong layout.

## Compressed records

The client limits a poll by compressed bytes and by record count. With 50 gzip records of 300 KB, a batch that was limited
to 1 MiB had 15 MB. The record count is fixed when the consumer is created, and a small one slows small records. So the
deserializer counts bytes and fails at the limit, after which the client returns what it has and repeats that record.

## Evidence

With the comparison of start offsets removed, seeds 4 and 6 of the first 7 of the first Kafka simulation failed, so the
simulation does reach the case of an overtaken task.

## Backlogs beside pushes

`bench --scenario kafka` ran on 8 pinned vCPUs of a virtual machine whose other cores and disk served other tests. Every
run met every target except that push p99 may at most double during a drain. Other commits changed between the runs.

| Encoding of full batches | Append to visible, p99 | Resume | MB per CPU-second (pushes) | Push p99 alone, during the drain |
|---|---|---|---|---|
| On the threads of pushes | 325 ms | 2.3 s | 31.5 (34.8) | 29.4, 66.2 ms |
| On low-priority threads | 666 ms | 2.9 s | 39.4 (45.2) | 23.1, 46.9 ms |
| The same | 333 ms | 2.7 s | 42.3 (43.0) | 20.6, 55.8 ms |
| The same | 389 ms | 2.8 s | 37.2 (42.6) | 19.2, 70.8 ms |

The guess that encoding takes CPU time from pushes was not supported: a drain uses about 3 of the 8 cores, and the low
priority shows no gain. It also made batches queue behind file loads. Commit 448f2d7 added it, and the commit "Encode
Kafka backlogs on the threads of pushes again" removed it.

A drain lasts about 2.5 s, so its p99 is the slowest of about 50 pushes. In the third run, one 22 ms collection pause fell
within the drain, and that alone exceeds the allowance. Smaller batches and the shared fsync were not investigated.

## A backlog beside pushes

A drain used under five of eight cores, and still raised push p99 by 2.0 to 3.7 times. Two changes were made together
(286c064): a task pauses for as long as its full batch took while its node receives pushes, and a batch keeps its records'
origins in one array, so that young collections do not copy 40,000 objects. In three alternating runs against 7434ea8, with
data on tmpfs, push p99 during a drain went from 53, 36 and 49 ms to 31, 23 and 26 ms. As ratios, that is 3.4, 1.8 and 1.8
against 2.3, 1.7 and 1.0.
