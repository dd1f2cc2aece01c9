# Client-driven two-phase commit

## Problem

A Flink sink discards its rows once a transaction is prepared, so the commit must succeed up to a day later, on any
node. StarRocks clients also send several loads into one transaction. StarRocks redirects them all to one backend, but
Cinder has no redirects. The alternatives below were rejected by reasoning; only the chosen design was built.

## The state is in the log

Forwarding each request to the node that began the transaction would have reused its `LoadTransaction`. But a prepared
transaction needs the replicated manifest anyway, so that would have been a second mechanism, and one that fails with
that node. Instead, each load logs the cumulative manifest, and every step rebuilds a `LoadTransaction` from it. The
commit is the ordinary one, and storage did not change. A Doris push costs four log entries and three rounds to the
replicas, against two and one for a one-phase push. Two of the rounds carry no rows, and it happens once per checkpoint.

Segment indexes count from 0 per tablet and transaction, and a replica ignores a second segment with the same index. So
loads exclude each other, and a failed load aborts the transaction: its successor would reuse its indexes.

## Repair

Replicas pull what the publish stream says they lack, and that stream has only commits. Publishing prepared manifests
would have needed new events, recovery state and heartbeat fields. The leader instead sends the manifest-only `Prepare`
that a loader sends, which makes a replica pull its part, and remembers the answer per incarnation. Moves wait for the
same answers.

## What the simulation found

With two-phase clients forced on, 4 of the first 200 seeds lost a prepared transaction to a rollback by its own client.
That client sends none after a prepare, so it was an earlier one that had timed out. The client had rolled back on
another node, reused the label and prepared; the first request then resolved the label to the new transaction. The
assumption that only coordinator commands need protection from delayed copies was wrong. A delayed load could double
rows in the same way.

The first fix checked, after resolving the label, that the connection was still open. It passed those 200 seeds, but
only because the simulation delivered every close. [Reused labels](reused-labels.md) replaced it.

A timeout's abort can also be logged just after the prepare that it raced, so `AbortTransaction` has no effect on a
prepared transaction. Removing that check failed no further seed of 80, so a coordinator test covers it instead.
