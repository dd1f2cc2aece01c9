# SEEN-3: a node that had just started answered no query for seconds

**Found by** an independent check of the promises, run by a model, and again by the [strict `day`](test-6-day-and-control-run.md).
**Reproduced, and not fixed.**

Each run had 5 nodes of 768 MiB, 3 coordinators and all clients on 8 cores, which other work shared:
`bench --scenario day --replicas 3000 --rate 10 --size-spread 50 --query-rate 20 --request-timeout 2 --warmup 15 --seed 11`.

| Duration, s | Variant | Faults | Queries | Over 2 s | Of those, on a node whose `/health` had answered 200 |
|---|---|---|---|---|---|
| 240 | On disk; the others on tmpfs | 12 | 4,918 | 234 | 19 |
| 120 | Thread dumps | 7 | 2,558 | 110 | 0 |
| 100 | No prefaulting of the heap | 7 | 2,507 | 103 | 84 |
| 85 | Thread dumps and scheduler statistics | 5 | 2,031 | 72 | 9 |
| 100 | Netty's task quantum at 100 ms instead of 1 s; less other work | 12 | 2,161 | 17 | 1 |

No answer was wrong, and the 69 failures that were read were all late answers.
The scenario now also counts the time until `/health` answers.

**Symptom.** A restarted node takes up to 12 s for the queries that it receives. Nearly all of those 69 were its own.

**Cause.** Its queries and `/health` wait for a snapshot. Its event loop meanwhile generates codecs, loads classes, and handles
repairs and pushes in cold code. In the first 9 s, that thread ran for 1 to 2.6 s, and waited for a processor for 3.2 to 5.2 s. No dump
showed a deadlock.

**Failed attempts.** Neither variant in the table removed the delay. Opening the client ports later was rejected: it would
turn late answers into refused connections, and hide them from the test.

**Avoidance.** Leave a node idle processors for its start, and send queries only to nodes whose `/health` answers 200.

**Not run.** Power loss, and idle processors. The 90 s after an old disk did not recur in these runs' 7 old disks.
