# TEST-6: `day` accepted late queries, and fault scenarios had no control

**Found by** an independent review of the history, run by a model.

**Symptom.** Since 72c1775d, which 4df0016e and 387e4bc4 document, a query of `day` had a minute and a second node before it counted
as failed. Since d8563ce8, latency under a fault was compared only with the time before it.

**Fix.** A query goes to one node, and fails after 2 s whatever `--request-timeout` is. It still runs to its end, so that its
answer is checked, and the targets for slow queries remain. The control run is back beside the healthy phase, and both set
limits. Its table first gets as many batches as the warm-up gave the measured one.

**One exception.** The first version also counted queries to the node that the test had killed or paused, which no server can
answer; that figure had no target. They are now `downNodeQueryCount`, from the signal until the node accepts connections again.
An error response counts as a failure even then.

**Result.** The strict target is missed on saturated cores, by a node that has just restarted: see [SEEN-3](seen-3-stalls.md).
The benchmark only reports a missed target, and no test runs these scenarios.

**Tests.** `QueryAttemptTest` and `ProcessOutagesTest`.

**Cost.** A fault scenario takes about twice as long.
