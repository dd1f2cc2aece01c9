# ACCESS-9: small faults of grants, the audit log and metrics

**Found by** an independent test of access control, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| The audit log omitted who was granted `SELECT` | The word was taken for the start of a query, as was a column `value` | `StatementRedactor` considers the statement |
| It kept the literal of `FILTER '4111' = card` | Any string before `=` was taken for a property's key | Only in a property list |
| It counted no rows for `REVERT ... LIKE` | The result is a listing | The statement sets the count |
| A grant on `İzmir` had no effect | Its lower case has another length | U+0130 becomes `i`, as in the catalog's comparison |
| `REVERT LOAD` showed the state of a foreign label | No check of its table | It is `UNKNOWN` |
| Two-phase pushes added no loaded rows to the metrics | Only the push was counted | The committing node counts them |
| A file load's label conflict was not reported | It opens no transaction | A log line, a counter and the alert |

**Test.** `StatementRedactorTest`, `ReportedActivityTest` and `AccessControlTest`.

**Cost.** Two concurrent commits of one transaction
can both count its rows.
