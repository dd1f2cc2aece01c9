# Requests that name a reused label

## Problem

A two-phase request that names only a label can be delayed until the label names a later transaction. The first defense
dropped a request whose connection had closed. A proxy or a partition hides the close, and then a late load doubles
rows, a late commit publishes half a transaction, and a late rollback discards a prepared one.

The sources of the StarRocks connector 1.2.10 with its SDK 1.0, and of the Doris connector 25.0.0, show:

| | StarRocks | Doris |
|---|---|---|
| Reuses a label | After every restore, until a checkpoint succeeds | At every start, after aborting an empty load |
| Requests by label | All; it never reads `TxnId` | Only an abort after a failed multi-table checkpoint, whose failure it logs |
| Connections | A new client for each request, to the next node in turn | One client |
| Follows a 307 | Yes | Yes |

They also show that the close check failed without any proxy. The SDK sends loads from its own threads and stops them
with `shutdownNow`, which does not interrupt a socket read. A load sent to a paused node keeps its connection through
the restore of its job.

## Options

Only the last three were built.

| Option | Result |
|---|---|
| Never reuse an aborted label | A restored job has no other label, so it would never run again. |
| Bind a transaction to its connection, node or cookie | The StarRocks connector keeps none of them. |
| Refuse every request by a reused label | Right for the Doris interface, and used there. It would stop the StarRocks connector. |
| Redirect to the same path with the transaction ID | An end-to-end check that the client still waits. It stops every abandoned request, and replaced the close check. |
| Accept a load only if it reached its node after the begin, from the begin's host | Stops a load whose thread still waits, and a task that survives on another machine. |
| Accept one load by label into a transaction with a reused label | Stops the remaining doubling, without a clock. A job that needs more loads must stop reusing labels. |

Two cases were not obvious. A rollback needs the redirect even for a label's first transaction, because it may follow a
begin that never arrived. And a begin needs it: if a transaction aborts between two loads, a late begin would open
another, and the client would commit only its second load. That check is a compare-and-set in the log, so it also covers
a duplicated command, and made the empty write that each begin used to log needless.

A paused node cannot know how long a request waited in its socket. So the begin of a reused label has two rounds: each
node answers the first after 250 ms, in which it reads what has arrived, and only those that answered get the second,
from which on they accept loads. A node that is paused for the whole begin accepts none. One that resumes during the
first round and then needs over 250 ms to read its sockets would wrongly take an old request for a new one.

The simulation's client names transactions by ID, as after a redirect, so `ReusedLabelTest` and `TwoPhaseCrashTest` cover
these rules on real processes. Their ten cases all failed with the close check; the late load left 200 rows of a batch of 100.

## What no server can decide

Take two runs. In both, task A begins label L, and its successor B on the same host rolls L back and begins it again.
Then loads X and Y arrive, each on a new connection, followed by B's prepare and commit. In the first run B sent both.
In the second, X comes from a thread of A that is still running, and Y repeats its rows. Neither request has a sequence
number or a sender, the prepare has no count, and equal rows are valid input. So the server receives the same bytes from
the same address at the same times, and must answer both runs alike.

We first concluded that refusing the second run means refusing every restore, and accepted both, which doubled rows
silently. That was wrong: it means refusing only restores with two loads. B loads at least once after its begin, so if
the transaction takes one load, either that load is B's or B gets an error and does not commit. The limit is the
compare-and-set that already orders the writes. A job whose checkpoints need several loads now fails at each restore,
with a message that names the connector's option for labels that it never reuses. We prefer that to a doubled total.

A rollback from a running A is equally indistinguishable from B's own, but it is not silent: B's commit fails.

## A commit from the earlier sender

The checks above covered only loads. A's commit by label still followed its redirect from any host, and published what
B's transaction held: nothing, or B's first loads. A received `OK`, and the label was committed with rows missing.

A request that prepares by a reused label, which includes the commit of an unprepared transaction, now passes the checks
of a load, and needs exactly one load before it. The connector meets both conditions: it begins a transaction only to send
a load, and prepares from the same task. The commit of a prepared transaction stays unchecked, because a restored job
sends it from any host, and a prepared transaction is complete. The cost is that a node which missed the begin now refuses
the prepare as well as the load.

One run remains, and it cannot be decided. A loads X1, B rolls back and begins, and A, on the same host, loads X2,
prepares and commits. The server sees begin, load, rollback, begin, load, prepare, commit: the requests of every restore.
Refusing it stops the connector at its default settings. The connector is never A in that run: it commits only in
`notifyCheckpointComplete` and for restored state, and a successor that starts from that checkpoint commits the label too
instead of reusing it.
