# PROMISE-8: a slow link, or reconnections to other brokers, stopped a routine load without an error

Found by an independent test of library assumptions, run by a model.

**Symptom.** At 250 KB/s, no row loaded. While three brokers accepted and closed connections, the fourth one's partition starved.

**Cause.** The timeout of 10 s applied to a whole fetch, which the client silently repeated. Any new connection discarded all fetches and
checked all partitions again.

**Fix.** `ConsumerNetwork` ends a connection after 10 s without a byte. It knows which connection served each partition, and only a
partition whose connection changed is checked again. `OtherMsg` names a partition whose leader cannot be reached.

**Rejected.** Smaller fetches after a timeout: one batch of a producer can exceed any size.

**Tests.** `KafkaNetworkFaultTest.readsResponseThatTakesLongerThanTheRequestTimeout` and
`readsOnePartitionAndReportsAnotherWhoseConnectionsFail`.

**Cost.** That of [CRASH-12](crash-12-kafka-wrong-protocol.md).

## Second find

The same script failed again before release 0.4.0, so no release has this. A task now closes its consumer after 10 s without records. The
consumer knows its lag only from a whole response, so a task that was receiving one counted as idle, and began the fetch again every 10 s.
A batch without records now reports a backlog while a response is arriving. The earlier test reads batches without a task, and so missed it.
The new one is `KafkaNetworkFaultTest.reportsABacklogWhileAResponseArrives`.
