# Fourteen contradictions in the manual, and LIMIT-11 and LIMIT-12

**Found by** an independent reading of the manual, by a model.

| | Stronger promise | What contradicted it | Outcome |
|---|---|---|---|
| 1 | A dead replica blocks no query | A node that died while streaming failed it | See PROMISE-13 and SEEN-1 |
| 2 | All work shares one memory budget | Listings and computed strings did not | Fixed as CRASH-30 |
| 3 | A coordinator without its disk creates no second cluster | A group of 1 does | Open as LIMIT-1: its first start is the same. Nodes refuse that cluster |
| 4 | Rollback works until the upgrade is finalized | Not once finalizing was attempted | A refusal logs nothing, and `RollingUpgradeTest` rolls back after two. An attempt without an answer may have finalized; the manual says that |
| 5 | `cinder load` refuses renamed or edited files | Not if they were both | Fixed as WRONG-12 |
| 6 | `dataRemoved` reports lost rows | Not those of a `DELETE` | Fixed: `RemovalStatusTest` |
| 7 | A retry with its label is always safe | Not after `label_keep_max_second` | Open as LIMIT-11 |
| 8 | Labels are unique in a database | Recovered and restored tables shared them | See PROMISE-17 |
| 9 | Each Doris two-phase outcome has status 200 | An abort by label gets 307 | The redirect precedes the outcome, which has 200. It protects reused labels, so it stays. The error format names its exception |
| 10 | Values are exact | FLOAT and DOUBLE round | Wording |
| 11 | A node with a new disk keeps its name | Another page advised a new name | Both are safe, and the advice concerned only speed |
| 12 | Routine load statements need `LOAD` | Another user's errors need `SELECT` | Each statement works with `LOAD`. Showing others' rows with it would be a leak |
| 13 | Coordinators never see a row | Their history quotes a rejected value | Open as LIMIT-12 |
| 14 | Hash buckets, and a client's label on each load | Shared tablets, and `INSERT` | Wording |

**LIMIT-11.** The property exists to delete labels. Afterwards, a retry and a new batch with a reused label are the same request
to the same state. Remembering enough to tell them apart is the default.

**LIMIT-12.** The load history promises the cause of a failure after the loss of any node, and a file or Kafka job has no other
place for it. A delete's condition must be in the log to take effect on all replicas at once. Removing either would break the
stronger promise. Both are shown only to users who may read the table, and a purge erases them.

**Tests.** `contradictions.py`, as expected failures.
