# PROMISE-2: a node that could not reach the broker or its peers kept its Kafka partitions

Found by independent tests of sources and of recorded histories, run by models.

**Symptom.** The partitions of that node stalled, and the balancer gave it more, because stalled partitions weigh least.

**Cause.** Every node that polled the leader was a candidate, whatever its task reported.

**Fix.** A task reports how long its node has failed for the job (`TaskHealth`). After 5 s, `NodeSuspensions` excludes that node for 30 s,
and for twice as long each further time. If all nodes fail, all stay candidates, and a moved task keeps showing the error. The topic's
monitor runs beside a task. A task also reports a partition whose leader it cannot reach while others work.

**Rejected.** Moving partitions that do not advance: a slow commit would be aborted again and again.

**Later finds.** The script still failed in about half of its runs, with 9 of 12 partitions on that node. Two kinds of failure were
never reported.

- The balancer gave the node more partitions at each sample of the rates, every 10 s. That replaced its task just before the 10 s timeout
  of its first request, and a stopped task dropped its failure. It now records it, unless a successor has succeeded since.
- A consumer that reaches no broker discards its metadata, and a partition without metadata had no outage. So a task whose admin client
  still had a connection looked idle for ever. It now reports the failures of the bootstrap addresses, and attempts that fail at once.

**Tests.** `RoutineTaskFaultTest` and `KafkaNetworkFaultTest.reportsOutageWhenOnlyTheAdminClientHasAConnection`.

**Cost.** Each new try of a broken node delays its share of the partitions by the time that it takes to fail.
