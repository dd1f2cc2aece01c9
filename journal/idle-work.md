# Work without loads

## Problem

The target is 0.5% of a core per idle node. Five seconds after 64 KB pushes, with a profiler attached, a node used 0.83%,
and the three coordinators together 7%.

## Causes

| Cause | Change in b3594d4 |
|---|---|
| The leader read 2,000 labels a second to find expired ones. After a `DROP`, each pass also skipped all their tombstones: about 60% of the coordinators' idle profile. | A cycle starts only after a change to the catalog, or while a table has a label retention. |
| A node without an event for 200 ms polled every coordinator. A push reaches three nodes, so in a large cluster that is nearly every node, and each event was sent three times. | The heartbeat response has the index of the node's newest event. The node polls the others only if it lacks that. An idle node sends 1 poll a second instead of 3. |
| Each answered heartbeat woke the node again after 100 ms, to check pending calls. | The timer ends with the last call. |

We had assumed that every node receives a response for every push. Polls were already answered only for the nodes with an event.

The cost: a paused coordinator now delays a node's events by up to 500 ms instead of 200. A read that waits still asks all after 4 ms.

## Result

Percent of a core per node, 15 to 30 s after a short load on a new cluster, in two runs on 8 quiet vCPUs. The machine differs
from the one above, so the gain of each change is unknown.

| Event loop | JIT compilers | G1 refinement | Other | All |
|--:|--:|--:|--:|--:|
| 0.26, 0.27 | 0.27, 0.32 | 0.08, 0.09 | 0.10, 0.10 | **0.70, 0.78** |

**That missed the target.** After three idle minutes on a busy machine, a node still used 0.88%: the compilers 0.10, the event loop
0.37 and G1 refinement 0.24, with 20 wake-ups a second. The next things to try are that thread, and sending the poll for
routine loads together with the heartbeat.

## Fewer wake-ups

Figures are percent of a core per node, from each thread's scheduler statistics, so each row is that change's own.

| Thread | Change | Before | After |
|---|---|--:|--:|
| G1 refinement | It predicts from the last allocation rate, and so woke 20 times a second long after a load. Application threads now refine their own cards. | 0.17 | 0 |
| Monitor deflation | Every 10 s instead of 250 ms | 0.025 | 0.001 |
| The check of MySQL write timeouts | A platform thread; the virtual one woke three | 0.045 | 0.016 |
| Event loop | A heartbeat counts as the routine load poll of a node without tasks, and its response says when to poll again (a128208). Wake-ups fell from 9.8 to 6.7 a second. | 0.31 to 0.35 | 0.21 to 0.23 |
| Compilers | The [default threshold](jvm-settings.md#what-keeps-compiling); 250 calls are two minutes of heartbeats | 0.23 to 0.45 | 0.02 to 0.06 |

Two clusters then used **0.38% and 0.43%**, 15 to 30 s after a load, which meets the target. Polling less often was
rejected, because it would delay the takeover of a failed node's Kafka partitions.
