# Child tables, and other loads into several tables

**Problem.** A receipt is a JSON header with arrays of lines and payments. In an evaluation by a model, a gateway that prepared two
loads and committed them one after the other let 361 of 2,217 queries see headers without their lines. A commit could already hold
[several table writes](table-writes.md), but only SQL transactions used that.

## The option

| Question | Options | Choice |
|---|---|---|
| Which values does a line inherit? | Every column with the name of a parent column; or a stated list | Stated. `amount` is in both tables, and a line without it would silently take the receipt's. |
| From where? | The record's text; or the parent's finished row | The row. Expressions and defaults then agree in both tables, and a timestamp is parsed once. |
| Options of one child | A header for each table; or one JSON value | One value. Proxies drop header names with underscores or dots, and table names have them. |
| What does `max_filter_ratio` count? | Rows of all tables; or records | Records. A malformed record has no known number of lines, and counting it as one row of all would make the limit 7 times too lax. |
| A missing array | No rows; or an error | No rows, unless the record has an unknown key. That is the rule for columns, and it catches a misspelled path. |

## Parsing

The ordinary tokenizer reads the record, and each array becomes a pseudo column with its byte range. So `json_root`, malformed lines,
duplicate keys and filters behave as without child tables. The arrays of a batch are then copied into one, whose elements look like flat
records and take the vectorized path. Parent keys are extra columns of the child's mapping, like the offsets of a Kafka record.

An invalid element must remove rows that are already encoded. Holding the batches of all tables until the last is checked would need unbounded
memory for wide tables. Instead a chunk with such an element is encoded a second time, without those records.

## Speed

`cinder bench receipts` ran on 8 nodes on one machine with 32 cores, with 6.5 lines for each receipt. The targets were 70% of the rows per
CPU-second of flat JSON, and at most 1.25 times the p99 of a push of the lines alone.

| Measure | Nested, against its baseline, in each run |
|---|---|
| Rows per CPU-second, against one flat push for each table | 1.40, 1.41, 1.32 |
| p99 with 2,000 receipts in a push, at 200 pushes a second | 1.22, 1.07, 1.19, 1.08, 0.95 |
| p99 with 10 receipts in a push, at 2,000 pushes a second | 1.08, 1.38, 0.93, 0.16, 1.36 |
| The same, in 28 alternating rounds of 0.5 s | 1.36, 1.03, 1.21, 1.21, 1.15 |
| Median latency, in all cases | 1.08 to 1.15 |

The first row compares young JVMs, and the flat form has more bytes and twice the commits. At a fixed rate, nested pushes took about the same CPU time
for a row as the lines alone. The p99 of small pushes follows stalls that hit either form, and three of ten runs missed the target, by at most 3 ms.
Two runs are left out, in which the host withheld the cores and the median rose above 35 ms in both forms. Their ratios were 3.0 for large
pushes, and 1.0 and 1.17 for small ones.

- Encoding alone is slower than for flat input, because an array is scanned twice. Converting integer parent keys in bulk took a batch of 2,000
  receipts from 7.0 to 5.6 ms, against 4.2 ms for its flat rows.
- A cached mapping now starts on the event loop, without a trip to a worker. That was not measured separately.
- Choosing the tablets of all tables on the same nodes (e7447b3b) left the median at 1.10 to 1.13. A table with few buckets would also have
  concentrated the rows of the other, so d9096be7 removed it.

## Routine loads

A job follows its table through a `SWAP`. With child tables by name, swapping both would have sent headers to the old table and lines to the
new one. So the job stores their IDs. A restore clears them: in the same cluster, the old IDs would load the restored job's lines into the
original tables.

## `transaction_type: multi`

The source of StarRocks' Flink connector shows three things that its manual does not stress. It begins without a table, sends the loads of
its tables at the same time, and names any table in the commit.

- A transaction therefore starts with a placeholder table ID, which its first write replaces. Not logging the begin at all was simpler, but after
  a timeout the next load would have begun the label again, and the commit would have lacked the earlier loads.
- Writes still exclude each other, because each continues the manifest of the last. A load waits for its turn before its admission;
  waiting after it could hold the grant that the running load needs.
- Renames are checked at each write and not at the commit, so that a prepared transaction stays committable.

No release of the connector with this mode was available, so the test sends the requests that its source builds.

## File loads

Each split belongs to one table, so runs, staged segments and merges did not change. The price is that a nested file is read and parsed
once for each table. Every read checks all tables, so all reject the same records. One read would need the table in each staged segment's ID
and in each tablet assignment.

## Checks

The verifier reads headers and lines in one query. In two minutes with five faults, it recorded 646 loads of receipts (328 from Kafka, 209 pushes,
80 transactions and 29 file loads) and 120 such reads, without a violation. It reports `ATOMIC` for a build that commits only the first table, and for one that
keeps the valid rows of an invalid record. The simulation runs these loads in its seeds from 1,000,000, and detects both defects too.

Two faults escaped those checks, because they need options that no workload sends:

- A partial update gave its child rows NULL for a parent key that it omitted. The combination is now refused.
- A push that named its table as its own child halted the node. The refusal was thrown directly when the catalog was cached, and as a failed
  future otherwise. Resolving the tables of a request now always returns a future.
