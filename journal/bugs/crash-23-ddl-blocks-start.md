# CRASH-23: a node could not start while DDL statements continued

- **Found by** an independent stress test, run by a model.
- **Symptom.** With 841,000 replicas and a `CREATE TABLE` every 200 ms, a restarted node never became ready.
- **Cause.** A page of assignments failed after any catalog change, and the node started over. That kept the events after the
  first page from restoring an older schema than a later page had.
- **Fix.** The node keeps each table's newest schema version, and says so in its request, which then succeeds.
- **Tests.** `PublishTest.returnsEachAssignmentOnceAcrossPagesUntilCatalogChanges`, and
  `ReplicaStoreTest.keepsNewestSchemaWhenOlderEventIsAppliedAgain`.
- **Cost.** One more component in `ReadAssignmentPage`.
