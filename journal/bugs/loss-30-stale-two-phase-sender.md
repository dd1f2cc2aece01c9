# LOSS-30: a stale sender changed the transaction of a successor that sent its ID

**Found by** an independent test of the known issues, run by a model.

**Symptom.** After a label was reused, the earlier sender's load by label gave 150 rows for a batch of 100, and its rollback
destroyed 100 prepared rows. A load behind 900 connections of a resumed node passed as newer than the begin.

**Cause.** The limit of one load applied only if the load by label came second, and a rollback had no check. A node
assumed that it had read its sockets after 250 ms.

**Fix.** From feature level 3, the first load or prepare records whether it named the transaction by label or by ID. Under a
reused label, the other kind is refused, except for a rollback, or the commit of a prepared transaction, by ID. The
coordinator checks a rollback when it applies it, and a prepare covers exactly the loads that were checked. `SocketPoller`
replaces the timer: it waits until the backlog is accepted and each I/O thread has polled its sockets.

**Rejected.** Dating each request by its connection's previous response: that refuses the loads of every connection pool.

**Tests.** `ReusedLabelTest`, `HttpServerTest.datesRequestsThatWaitedInSocketsBeforeTheEndOfAPoll`.

**Cost.** A client that reuses labels must send `txn_id` with all requests or none.

**Remains.** A stale rollback before the successor's first load still aborts its empty transaction, and that load then fails.
A pipelined request is dated when the node reaches it. For senders without IDs, see [LIMIT-2](limit-2-senders-without-ids.md).
