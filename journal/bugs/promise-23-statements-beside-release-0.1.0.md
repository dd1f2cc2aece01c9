# PROMISE-23: three statements failed or hung beside release 0.1.0

**Found by.** An independent test of upgrades, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| `GROUP_CONCAT(DISTINCT x)` of a DOUBLE failed with `Unknown function` | The keys and arguments of an aggregate went to replicas unchecked | Such an aggregate runs on the node that received the query |
| `information_schema.audit_log` got no response | A leader of level 1 cannot decode the request | The table is empty at level 1, where nothing is recorded |
| The retry of `INSERT ... SELECT 10 / 4` got `LABEL_CONFLICT` | The exact quotient has another type, which the fingerprint covers | After a conflict, the rows with a query's types are compared too, and never stored |

**Tests.** `QueryEngineTest.aggregatesLocallyIfReplicasCannotComputeAnArgument` and
`InsertTest.recognizesRetryOfQuotientThatAnEarlierReleaseRounded`. The audit log was checked by hand against release 0.1.0.

**Cost.** Until the upgrade is finalized, such an aggregate transfers its rows. A conflicting `INSERT` with a quotient runs its query
twice.
