# WRONG-27: a quotient in a subquery was rounded, and other small faults of statements

**Found by.** An independent test of corrections, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| `INSERT` rounded a quotient in a scalar subquery or a joined view | Exactness was traced only down to a join or an aggregate | The planner evaluates a subquery's select list in the outer expression, and `StoredColumns` passes joins |
| `VALUES (DEFAULT, DEFAULT)` failed | The row became `{}`, which a load refuses | It gets a delete flag of 0 as its key |
| `p202702` could cover January and February, and its `TRUNCATE` left January | Only upper bounds were compared with the name | Stated and implied lower bounds are too |

**Tests.** `InsertTest.storesQuotientOfSubqueryExactly` and `storesRowOfOnlyDefaults`, and
`DdlParserTest.refusesPartitionThatStartsBeforeThePeriodOfItsName`.

**Cost.** A definition whose named range spans several of its periods is refused. A first `LESS THAN` partition is still accepted
with the general warning, although it has no lower bound: nearly every such definition has one.

**Second find.** The first fix of `VALUES (DEFAULT)` (SQL-10) stated one default. If that was `CURRENT_TIMESTAMP`, a retry had another
fingerprint and got `LABEL_CONFLICT`, as an independent test of sessions, run by a model, showed. The flag is constant
(`InsertTest.recognizesTheRetryOfARowOfOnlyTimeDefaults`).
