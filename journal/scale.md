# First runs of the scale benchmarks

These runs checked that the scenarios work. They shared 8 cores with other work, at load averages of 15 to 50, so their
times are not results.

## Control plane: real coordinators, lightweight nodes

| Run | Outcome |
|---|---|
| 1,000 nodes, 1 million replicas | Still creating partitions after 200 s. That was 28 to 40% of the coordinators' CPU samples, about half of it in placement, which ranks all nodes for each partition |
| 1,000 nodes, 100,000 replicas, design rate | The leader changed 3 times in 6 s with no injected fault, and then refused a request as overload. The generator treated that as fatal; it now retries |
| 240 nodes, 60,000 replicas, 200 loads/s | Stopped after 170 s, during or after the saturation phase. Event loop samples: applying entries 29%, socket writes 14%, polls 8%; the rebalancer and the binding release 1% each |
| 3 nodes, 100,000 labels | 3,190 loads/s at saturation, with one election; failover in 771 and 972 ms; an empty coordinator rejoined under load in 20 s; all sampled labels deduplicated |

Elections without a fault are an open problem. The suspected cause is that Raft heartbeats share the event loop with all
nodes' sockets, so one iteration of a starved loop can exceed the 600 ms timeout. That was not confirmed.

## Publish rounds

At 667 loads a second on 96 replicas each, every one of 1,000 nodes has an event each 16 ms. With a fixed 10 ms delay
between rounds, that gives about 40,000 polls a second. The delay is now 0.25 ms per node, and at least 10 ms, which caps
them at 4,000. A waiting read skips it. This follows from the calculation; its gain was not measured.

## Small footprint

The profile combines a 128 MiB heap, the serial collector, one reported processor, no optimizing compiler, a lazily loaded
SQL planner and a shared class archive. Six such nodes and three coordinators had 2.1 GB of peak resident memory in all,
with shared pages counted in each. The parts were not measured separately.

## Many replicas

On 3 nodes, 22,500 replicas with data changed the open files from 616 to 631, and idle CPU did not rise. After a kill,
every replica was read within 5.1 s of the restart.
