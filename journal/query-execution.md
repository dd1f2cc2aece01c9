# Calcite plans, and Cinder's own operators execute

## Problem

Filters and partial aggregates run on replicas over column batches, so Cinder needs its own evaluator in any case. The
first design gave the rest of a query to Calcite's enumerable runtime. That would define each function twice, with
different results: Calcite has millisecond timestamps, UTF-16 string order, padded CHAR literals and wrapping sums.
That option was rejected on these grounds and not built.

## Decision

One set of operators runs on replicas and on the receiving node. Calcite sees each column as `ANY`, each function as
opaque, and each literal as a call `$constant(n)`. It still resolves names, checks grouping, removes subqueries, moves
filters and trims columns, but it cannot fold or convert a value. Types are derived per query, after the plan cache, so
the cache key has no literals. Quoting every name also avoids Calcite's reserved words (`value`, `day`, `time`).

The cost is that Calcite has no statistics or types with which to order joins.

## What the comparison with DuckDB found

The first run had 348 random queries from 29 templates, and 18 mismatches.

| Mismatches | Cause | Change |
|---|---|---|
| 12 | Type coercion was off, on the wrong guess that it would insert harmful casts. `JOIN USING` asserts that it is on | Left on; Calcite's casts are ignored |
| 2 | `AVG` of a BIGINT had four fractional digits, because its sum is a DECIMAL | It is a DOUBLE |
| 2 | **Wrong rows.** With Calcite 1.42's `RelDecorrelator`, an uncorrelated `EXISTS` beside a correlated one became TRUE | `TopDownGeneralDecorrelator` |
| 2 | Calcite rewrites `= ALL` and `<> ANY` by looking up its own field `d` by name, and found the table's column `d` | Quantified comparisons are refused: with a numeric column the answer would be silently wrong |

A run of 870 queries found one fault in the oracle: DuckDB 1.5.1 keeps NULL rows for
`date_trunc('hour', ts) <> TIMESTAMP '2027-01-31 23:59:59.999999'`, unless its optimizer is off, as it now is in the
test. After these changes, 1,120 queries had no mismatch.

## First timings

Four nodes, 9.3 million sales rows in 32 tablets of at most 4 segments, over HTTP. Other work kept the load average of
the 8 cores above 30, and the JVMs had run few queries, so these are upper bounds. CPU is that of all server processes.

| Query | Minimum / median ms | CPU ms |
|---|---|---|
| Top 100 SKUs of store 100 | 19 / 38 | 58 |
| Top 100 SKUs of store 1 | 237 / 324 | 522 |
| Totals by category | 99 / 159 | 420 |
| `COUNT(*)`, `SUM(amount)` | 26 / 36 | 62 |

Grouping cost far more than scanning: each row probed the group table even though its string was already interned. A
key of one string now finds its group by an array lookup.
