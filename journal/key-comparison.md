# Key tables against their peers, and the cost of many buckets

## Problem

The targets were twice the changes per CPU-second of ClickHouse's `ReplacingMergeTree` and of DuckDB's upsert, where the answers are equally
current, and scans three times faster than `FINAL`. It was also open whether pushes should go to one landing tablet first.

Each figure is from four cores of a machine with a load average of 40 to 180 on 32 cores, and from one run unless a range is given.

## The peers

`cinder compare keys --keys 10000000 --round-batches 15 --nodes 3`, so with three scans after every 150,000 changes:

| Setup | Changes per CPU-second, alone | With scans | Scan CPU, ms | Scan p50, ms |
|---|--:|--:|--:|--:|
| Three replicas | 68,900 | 54,100 | 188–325 | 42–89 |
| One replica | 126,500 | 82,200 | 128–232 | 38–69 |
| ClickHouse, as a library | 240,200 | 20,800 | 2,095–2,286 | 672–742 |

Loads alone miss the target, at 0.29x and 0.53x: ClickHouse only appends, and leaves the keys to each query. With the scans, the ratios are
2.6x and 4.0x. They depend on how often one scans, and on the table's size. With a million keys they were 1.1x and 1.3x, in an earlier run whose
CPU time for Cinder included reading its metrics. DuckDB ran only at that size, with 7,000 changes per CPU-second against Cinder's 60,000 and
102,000, and scans of 10 to 15 ms.

No single cost explains the gap to ClickHouse. Merges take 32% of a node's CPU time, resolution 14%, and the compiler about 28% of these short runs.

## Partial updates

With 4 million uniform keys and pushes of 10,000 changes:

| | Whole rows | Partial updates |
|---|--:|--:|
| CPU per change and replica | 6.5 µs | 11.6 µs |
| The same with scans | 6.8 µs | 15.8 µs |
| Scan p50 | 85 ms | 436 ms |

An `UPDATE` of a million rows took 0.8 s, and one by key 140 ms, when it still wrote partial rows.

## What a landing tablet could gain

It was not built. A table with one bucket gives its bound, because a push then writes three replicas. `cinder bench keys` sent ten pushes a
second of 1,000 changes to six nodes, twice for 20 s, so a p99 is the second or third slowest push.

| Buckets | Push p50, ms | Push p99, ms | Server CPU, s |
|--:|--:|--:|--:|
| 1 | 16–24 | 39–48 | 9–15 |
| 16 | 21–27 | 50–89 | 13–21 |
| 256 | 31–51 | 156–234 | 45–66 |

At 16 buckets it could gain little. At 256, where a tablet gets four rows of each push, it could divide the p99 by four or five, and the CPU
time by less, because the rows must still move. Every read would also have to merge the landing tablet. Since splits let a table start with
one bucket for each node, it has 256 only at terabytes or on hundreds of nodes. Measure there before building it.
