# The fixed cost of a dashboard query

## Problem

A query that a view answers may cost 2 ms of CPU time, half of it on the node that receives it. On 240 machines that node took 3.8 ms.
Each node there receives only 20 queries a second.

**The rate decides the cost.** On a shared virtual machine, the same build and queries cost the receiving node:

| CPU ms per query | 20 a second, in the first minute | 400 a second, then |
|---|--:|--:|
| 05aa6e34 | 9.1 | 2.7 |
| With templates (0a2c73e4) | 7.5 | 2.0 |
| The same, after 35,000 further queries | 2.4 | 1.4; 0.9 at 800 a second |

Those figures include the node's share of a few pushes, except in the last row. So compilation is worth a factor of three, and takes
about 5,000 queries per node. Cold caches are worth 2.6, however well the code is compiled. The profile of 05aa6e34 at 60 a second:

| Share | Work |
|--:|---|
| 23% | Physical planning, of which the view's rewrite was 11% |
| 5% | Tokenizing and parsing |
| 9% | Creating and running the final operators |
| 11% | Parking and waking carriers, and the timers of their waits |
| 15% | The loop of the scans |
| 12% | The main loop: the snapshot |
| 11% | HTTP |

## Options for the plan

| Option | Outcome |
|---|---|
| Cache by exact text | Not built: 4,600 stores at 20 queries a second would rarely repeat |
| A generic plan with opaque parameters | Not built: it would need a view that covers every partition, and could not see that a period is aligned |
| Trace each literal into the final plan, with a guard for each decision on its value | Not built: a decision that someone adds without a guard gives wrong answers |
| Bind the scan's conditions and select its tablets again, with the planner's own code; reuse all other steps | Chosen |

A template is kept only if it reproduces the plan from which it was made. The text is matched without a tokenizer. `PlanReuseTest`
compares it with new plans through loads, deletes, schema changes, a replaced table, time zones and a revoked grant.

Such a query needs no thread over HTTP. It runs on the I/O thread, the main loop and the loop of the scans, and gets a virtual thread
only if its result is large, a scan fails, or it is cancelled. A connection's password is hashed once.

A second step removed streams and range sets from the path, and the merge of groups that one replica has already completed. Those were a fifth
of the remaining profile. They were not timed by themselves.

The result (ec66fb16) ran once, on four contended cores with 400 MB of sales, random stores and periods, and five pushes a second. The cost of the
pushes is subtracted, and that of the compilers is left out.

| CPU ms per query | Receiving node | Coordinators | Replicas |
|---|--:|--:|--:|
| HTTP, 500 a second | 0.80 | 0.40 | 0.56 |
| MySQL protocol, 500 a second | 0.97 | 0.41 | 1.02 |
| HTTP, 20 a second | **1.48** | Below the noise of the pushes | The same |
| MySQL protocol, 20 a second | **1.58** | The same | The same |
| HTTP, 20 a second, after only 120 queries | **6.5** | | |

## What stands in the way

A query still wakes three threads six times, and each wake-up runs with cold caches. Two changes could leave one thread and three wake-ups:

- **Snapshots on the loop of the scans.** That needs a second coordinator client, with its own check of the leader's log.
- **SQL connections on that loop.** A connection can also carry pushes, which must not get its low priority.

Snapshots were already batched per node, and carry only changed versions. A template asks for the table and one view, instead of all views.
Omitting the table's versions was not built: a view's position is their sum, and at 667 commits and 20 queries a second, 33 of them change
between two queries. On 48 machines, the leader used 0.43 cores with 1,000 queries a second, and 0.48 before they started.

## Choosing replicas

All queries of a tablet went to its first replica, and a suspicion lasts 2 s, which is less than the time between two requests from one
node to one replica. `LookupTailTest` simulates 240 nodes with 4,800 queries a second on 16 tablets. Cells are the scans' p99 in ms.

| Design | A paused and a killed node | Four replicas that stall for 80 of 100 ms | 3,000 a second on one tablet |
|---|--:|--:|--:|
| The first replica | 5 | 44 | 50 |
| A replica by the hash of the keys | 5 | 44 | 6 |
| The same, unless its delay has lately been 10 ms above the best | 5 | 5 | 6 |

On 48 machines, slow nodes had kept their whole load as shadow scans, 12% of all scans. Those now count as delays too.

Ten real nodes of two cores had 500 queries and 16 pushes a second. The failing node served 25 to 32% of the scans, and received no clients.
These are five runs, whose answers were not checked; none failed.

| Query p99, ms | Healthy | Paused | Killed | Restarting |
|---|---|---|---|---|
| Range | 31 to 38 | **118 to 284** | **65 to 177** | 44 to 69; once **205** |

The target is 100 ms, and twice the healthy value in a restart. The likely cause is that the other replica has no summaries of the
stores that it takes over; that was not isolated. On 240 nodes, one replica has 3% of the scans.

**Short scheduler slices lost** (5b76fd94, removed by e595a5ae). In a small C program beside busy threads, a slice of 0.7 ms halved the wait of a thread that wakes.
For the event loops and scan threads, p90 was 12.7 to 14.9 ms against 13.9 and 15.7, at 4% more CPU time. Those nodes were only a quarter busy.
An earlier trial also gave the loop of the scans the normal priority. It overloaded the views, and showed only that pushes were no better off.

## Narrow queries

On 240 machines one view failed, and its queries read the whole table. They kept the estimates of their text, so they counted as short, and
96% of the queries of intact views were refused. Queries of one tablet or of views alone are now a flow of their own, decided by the plan. With 250
clients that sent the same text with an unaligned period, on a saturated machine, 138 of 145 view queries were answered, and 17 of 403 before.

The first queries that fall back have an unknown cost, and are admitted until backlogs show it. Some of them still time out.

## Lookups

A lookup by hash key now goes to few nodes that together hold all tablets: 78 instead of 228 for 240 tablets placed at random. Its CPU time
was not measured. A lighter request, which a node answers without opening a snapshot, is not built.

## ClickHouse

`cinder compare dashboards --total-size 1GB` ran twice on four cores of a machine that was oversubscribed about four times. ClickHouse 26.7 ran as a
library, and Cinder as seven processes, whose compilers had not finished. All 500 compared answers agreed.

| Queries per CPU-second, settled | First run | Second |
|---|--:|--:|
| Cinder | 218 | 201 |
| `SummingMergeTree` views | 92 | 94 |
| Projections | 61 | |

That is 2.1 to 2.4 times the better setup, against a target of 2. **It needs a quiet machine before it is published.** In a separate trial on 4 million rows in one
part, ClickHouse took 8.1 ms per query, and 4.8 ms without its condition cache and `PREWHERE` and with its uncompressed cache, which would be on a par.
The command has those settings. Granules of 256, 1,024 and 8,192 rows took 8.9, 8.1 and 9.7 ms.

The command first subtracted the CPU time of the loads from that of the second phase. ClickHouse's loads took nearly all of it, and one result was
negative, so the loads now count.
