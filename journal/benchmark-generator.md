# Generating and checking the benchmark's data

## Problem

The benchmark needs new data for every batch, and shares its processors with the servers. The Python generator that
defines the distributions took 1.3 CPU-seconds for 10 MB.

## Options

Generating everything beforehand was rejected without a trial: a 30 s run at saturation, or a soak, does not fit in memory.
So each batch is a function of the seed and its index, and is generated just before its send time.

| Version | CSV, MB per CPU-second | JSON |
|---|---|---|
| Alias tables for the Zipf draws; `System.arraycopy` per text; one copy to native memory per row | 679, 627, 474 | 1,057, 1,206, 1,103 |
| Texts as two 8-byte stores; one copy per 8 KB | 944, 961, 972 | 2,058, 2,082, 2,071 |

Each figure is 500 batches of 1 MB on a shared machine. The two changes were measured only together. The estimate for
the first version had been 2,000 for CSV, which ignored the fixed cost of short copies. The benchmark reports its own CPU
time, so that it is visible when this matters.

## Checking answers

With batches in flight, the exact answer is a subset sum. The benchmark checks bounds per group instead, which become exact
at the end. Atomicity is left to the verifier, whose rows carry their batch ID.

In the fault scenarios, closed-loop clients that also used the faulty node would soon all wait for it, and the healthy nodes
would look fast because they were idle. So the measured clients avoid that node in every phase.
