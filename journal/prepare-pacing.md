# Resending and pacing prepares

Both figures below come from simulated tests (`PushServiceTest`, `DebtThrottleTest`), not from a real cluster.

## Resending

The transport may lose a frame, so a prepare that is still needed must be sent again. The first version did that every
second. On review, that looked like congestion collapse for a replica that is only behind, so a test queued 50 loads on
replicas that serve one request in 200 ms.

| Rule | Requests that the three replicas received |
|---|---|
| Resend every second | 267, 262, 271 |
| Resend unless the node is still answering requests sent no later than this one (chosen) | 50, 50, 50 |

Exponential backoff was not tried: within the 15 s timeout it still sends four copies to a slow node, and leaves only four
attempts for real loss. A node that is silent for a whole second, or has answered a request sent 500 ms later, still gets
a resend.

## Pacing by compaction debt

A delay per load does not bound the rate, because more clients offset it. The loader instead keeps an interval between a
table's prepares, which grows with the square of the median replica's segment count above 90. In the model, 50 clients
could add 10,000 segments a second. With compaction removing 20, 200 or 2,000 a second, the count stays below 200, nothing
is refused, and loads run at over 90% of the compaction rate.

The first model removed 100 segments every 50 ms for the highest rate, and reached only 15,942 of 20,000 loads: a merge
that needs 100 segments starts only after pacing has. We changed the model to merge 20 at a time, and assumed that
real merges of 64 were small enough. That was wrong: with 64, only 15,450 loads ran. The interval after a burst came from a
count that the next merge had already made obsolete, and compaction was idle for the rest of it. A report that clears the
debt now ends the interval, and the model passes with merges of 20, 64 and 100.
