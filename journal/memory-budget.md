# One memory budget per process

## Problem

Nine files read the heap size, and each took its own fraction. Together they allowed about 140% of the heap, and
connections, plans and transport queues were not counted. On release 0.1.0 with 512 MiB nodes, `cinder stress --seed 1`
ended a node with `OutOfMemoryError` during its first four kinds. Alone, `stalled_headers` and `expanding_transforms` did
too, and `expanding_queries` had not finished after 60 s.

## Options

These were compared by arithmetic, and only the last was built.

- **Fixed shares.** Scaling the old limits to 85% gives one query 15% of the heap instead of 25%, on an idle node too.
- **One pool.** A looping join can then take all memory from pushes, and a burst of pushes all memory from dashboards.
- **Guarantees and borrowing (chosen).** Guarantees take 60%, and a further 25% goes to the first to ask. Caches borrow
  only free memory, and return it. A request is charged before the cache evicts, or the cache would refill the gap.

The tree never waits. Each user knows where waiting is safe: a query before it starts, a statement once its text is
complete, a frame before its array exists. A merge takes fewer inputs instead.

## Connections

A thousand connections with 60 KB of headers have only 60 MB of text. But 15,000 headers of four bytes take about 100
bytes each, so the count is now limited, and each is charged. Reading the code showed two more multipliers: one read of
256 KiB decodes into 43,000 one-byte chunks, and pipelined requests were answered whether or not the client read.

Refusing new connections would let stalled ones lock everyone out, so the budget evicts. Evicting the oldest incomplete
request was tried first. In one run a dashboard query then got no response, probably because the flood pushed its new
connection out before its first read. Victims now come from the state and size that hold most.

## Planning

The 22 `WITH` queries were one case of a kind. A list of 40 nested constructs found five more places that grow
exponentially, and the first guess, to count the expressions that Calcite converts, caught none of them:

| Place | Example | Check |
|---|---|---|
| Parser | `CASE x WHEN` shares `x` | Size of the syntax tree |
| Validator | An alias that `HAVING` uses twice | The same, after each `SELECT` |
| Converter | `BETWEEN`, `IN` and `<=>` convert an operand once and share it; the simplifier then visits each path | Size of each converted operand |
| Rules | `NOT IN` uses its subquery twice; decorrelation copies its left input | Size before each rule and after each build step |
| Binder | `NULLIF`, `CONCAT_WS` | Size relative to the source |

Each count ignores sharing and stops at the limit. The deadline is checked at the same places, so one long step of
Calcite can still overrun it: an `IN` list of 40,000 expressions ended 0.6 s after its cancellation.

## Results

Three nodes of 512 MiB on a busy machine. No run ended a process, miscounted rows or left memory reserved.

| Run | Dashboard queries that failed |
|---|---|
| Seed 1, four kinds at once, before eviction by size | 1 of 120 |
| Seed 2, two rounds, seven kinds at once, before requests of tiny chunks could be evicted | 2 of 124 |
| Seed 3, large, compressed and sparse pushes only | 0 of 58 |
| Seed 4, all 13 kinds at once | 0 of 101 |
| Seed 5, two rounds, while any query of up to 8 MiB could use the last 4% | 2 of 273 |
| Seed 5, now that a query must leave as much free as it holds | 0 of 252 |

Known costs: large requests that compete can all be refused (65 of 65 looping joins, 31 of 32 large statements), because
none has priority. Clients that leave large results unread keep other queries waiting until the write timeout. The
effect of the accounting on speed was not measured.

## Refusals of admitted loads

The 25 MB push over 1,500 days was refused on all six attempts in two runs, although it loads on an idle node. An admitted
load asked the pool twice more per chunk: for the few bytes of an incomplete record, and for segments that exceed their
input. With 23 chunks, some request always met a full pool. A usual record is now charged from the start, and one task at
a time may overdraw the pool. Repeating a refused task would need a copy of its input, and letting all six tasks overdraw
more than the free heap. The stress command now retries for three minutes, and fails if a batch has not loaded by then.

## Overload in the simulation

Worker tasks had no cost and no thread limit, so no simulated load could queue. Production code needed no hooks for a cost
model: a worker releases each input fragment that it parses, and the simulated disk sees every byte. With sizes and rates
at 1/64, the 20 s windows of seeds 1 to 3 confirm 0.95 to 1.27 times the rows of the control. Without admission, the first
window of seed 1 confirms 0.24 times as many. A control of six pushes at a time was too weak: the burst beat it by 38%.
