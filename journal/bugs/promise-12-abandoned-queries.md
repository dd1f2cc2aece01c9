# PROMISE-12: the query of a disconnected MySQL client kept running

**Found by** an independent test of the known issues, run by a model.

**Symptom.** A long query still used processors and memory 10 s after its client had closed the connection.

**Cause.** The thread of a connection reads nothing while it runs a statement.

**Fix.** Each second, `DisconnectWatcher` reads from the socket of each running command, and cancels the statement at the end of
the stream. A byte of a next command stays for the connection's thread.

**Test.** `DisconnectWatcherTest`.

**Cost.** A command that ends during a probe waits up to 1 ms. A statement whose client disconnects may no longer take effect.

## Unread results and competing queries

**Symptom.** Beside 60 unread results, a `COUNT(*)` of 3 rows timed out. Eight clients that repeated a join which fits alone
got almost no answers.

**Cause.** A query kept its permit and its memory while it waited for its client. Queries that grew together reached the limit
together, and each refusal was final.

**Fix.** A query that has waited 1 s for its reader needs no permit. One that is refused before its first row releases its memory,
and `MemoryArbiter` restarts such queries one at a time, at their snapshots; other large ones then give way. When a query lacks
memory, the largest results that were not read for 5 s are evicted.

**Rejected.** Waiting inside a charge: some run on the event loop. Releasing the memory of an unread result without ending its
statement: the blocked writer still refers to a batch, which can share all strings of a sort.

**Test.** `CompetingQueriesTest` and `UnreadResultsTest`.

**Cost.** Under memory pressure, a client that pauses for 5 s can lose its connection or cursor, and a query can run four times.

**Remains.** A disconnect after a further packet, such as `COM_QUIT`, is not noticed. Nodes do not coordinate their restarts, so
queries of different nodes whose scans compete on one replica can still get `OVERLOADED`.
