# Loads, deletes and column changes of key tables

Both Flink CDC sinks failed before their first row. These are the decisions outside storage. Except where a figure is given, the
options were reasoned through, and only the last of each table was built.

## The position of a row

One batch of a sink inserts and then deletes a key, so the last row of a load must win. Chunks, splits and the writes of a transaction
are encoded independently, and a row count is known only after parsing.

| Option | Problem |
|---|---|
| Rank by the order of segments, and keep sorts stable | Every merge of a load's segments, on loaders and replicas, would have to keep that order. |
| Number the rows after the previous chunk is parsed | It serializes the chunks. |
| **Store a position with gaps** | It costs a column, and more bits than a dense number. |

A chunk starts at the number of input bytes before it, which no row count exceeds. A request, statement or split starts at its index
times 2^40. Three existing mechanisms reordered input, and each would have restored old rows without an error:

- The plan of a file load collected small files across a large one, so a split's index did not follow the order of files.
- `cinder load` sent four files at once, and went on after a failure.
- `INSERT ... SELECT` skipped the transformer, which adds the hidden columns. This one failed loudly.

## Delete flags

Making `__op` an ordinary input column would have changed the spelling checks: an object without it, and with an unknown key, is a
misspelling. So the parser's existing flag fields set one output column that no check counts. Of the flags of other tools, only the
Boolean ones delete. Snowflake's and Delta Lake's change feeds send an update as two rows in no defined order, so their words are rejected.

`merge_condition` names a column for each load in StarRocks. Stored ranks cannot depend on the load, so it may only restate the table's.

## DELETE

| Option | Problem |
|---|---|
| A stored condition, as in other tables | A purge of the matching rows lets earlier rows of their keys win. |
| Ordinary tombstones | They remove a row that a load wrote after the statement's snapshot, and that may no longer match. |
| Fail if a tablet has changed | It never succeeds on a mirrored table. |
| **Tombstones that rank at the snapshot** | Storage must let a later version lose even without a sequence column. |

The tablet's version is stored as a negative position, so no format changed. An overwrite starts versions again, so the statement commits
only to tablets that it has read. With ordinary tombstones, the test of a concurrent
`INSERT` lost all three rows within its 25 rounds.

## Wider decimals

Segments store no types. So a wider integer, or a `DECIMAL` with more digits in the same representation, needs only metadata. A larger
scale, or more than 18 digits, changes the stored integers. The first plan kept the column's ID, and chose the stored type by the
segment's `nextColumnId`. But a query that began before the change could then read a merged segment with the wrong scale, and nothing would
tell it. With a new ID and a predecessor, that query meets the existing error for a dropped column, and caches need no rule.

## Debezium

Events are rewritten to flat JSON before the parser, which costs a tree for each event but leaves the parser alone. Its speed was not
measured. Without a schema, `"1234"` is both a decimal and Base64, and a count can be milliseconds or microseconds. A guess would store
wrong values, so such rows are rejected unless a property or the column's scale decides.

## What the real clients showed

- The StarRocks sink of Flink CDC 3.2.0 formats times without fractions.
- The Debezium inside Flink CDC names Kafka's logical types with its relocated package, so decimals first stayed in Base64.
- The verifier's first run reported 64 wrong reads of 142, and the model was at fault: several commits share one log index, and their
  order is not observable. Sequence values now tie only between loads of one writer.

## First run of `bench keys`

One run, with four nodes on 16 cores of a machine whose load average was above 60, so the latencies say little. 10 million keys took
494,500 changes a second for 30 s, beside 20 lookups a second and 6 scans, and all 609 answers matched the model. Pushes took 63 ms, and
397 ms at p99, against a target of 250. The servers used 314 CPU-seconds until they had settled, which is 47,700 changes for each, on three
replicas and with the queries. A billion keys, and an index larger than memory, were not run.
