# WRONG-22: date functions, casts and comments differed from MySQL

**Found by** independent tests of queries and of the manual, run by a model.

**Symptom and cause.**

| Form | Result | Cause |
|---|---|---|
| `TIMESTAMPDIFF(MONTH, '2027-03-31 10:00', '2027-05-01 09:00')` | 0 | The JDK moves the end to the day before |
| `STR_TO_DATE('27010812', '%y%m%d')` | 2701-08-12 | A lenient parser gives surplus digits to the first field |
| `INTERVAL 1.5 SECOND`, `CAST AS DATETIME(0)`, `CAST AS CHAR(10)` | Rounded, truncated, unchanged | The fraction or length was dropped |
| `GREATEST(sold_at, '2027-01-08T05:00:00')` | The earlier time | It compared text |
| `DELETE ... /*!50000 AND amount = 5 */`, `SET_VAR(time_zone=...)` | Ignored | All comments were dropped |
| `sql_mode = PIPES_AS_CONCAT` | Ignored | Missing from the refused modes |
| `DELETE ... WHERE sales.id = 1` | An error | The condition had no table name |

**Fix.** `timestampdiff#2` and `str_to_date#2` are corrected functions, which replicas and stored deletes get from feature
level 3. The interval, the casts and `GREATEST` are bound to existing functions. `SqlComments` expands executable comments,
refuses hints that change results, and gives a warning for the rest.

Aggregates of outer columns were fixed with [WRONG-3](wrong-3-correlated-group-keys.md).

**Rejected.** Running statements that consist of an executable comment: dump files set MySQL's own variables in them.
MySQL's parsing from left to right: it would have changed `930` for `%H%i`, which loads accept.

**Later finds.** Independent tests of upgrades and of queries, run by a model, found that this fix changed valid results.

| Form | Result | Now |
|---|---|---|
| `STR_TO_DATE('090127', '%d%m%Y')`, and `'1122027'` | NULL, and a guess | The numbers before such a year have all their digits, and the year has 2 or 4 |
| `CAST('9999-12-31 23:59:59.999999' AS DATETIME(0))` | An overflow | Rounded down |
| `CAST(v AS VARCHAR(5))` in a load or `INSERT` | Truncated silently | Refused, as in MySQL's strict mode |
| A view of 0.2.0 with `/*!50000 WHERE ... */` | Lost rows | New views are stored expanded, so comments in stored text stay ignored |

**Test.** `MysqlSemanticsTest`, `StatementsTest.refusesOrReportsWhatItIgnores` and
`CorrectionStatementsTest.deletesByQualifiedColumnsAndExecutableComment`.

**Cost.** Before level 3, the corrected functions run on the node that received the query, and a `DELETE` with one is refused.

**Remains.** A `DELETE` that 0.2.0 stored keeps its results.

**Later find.** This fix activated the executable comments in the expressions of a Kafka job of 0.2.0. Statements now store them
expanded, and `JobExpressions` disables those of a stored job (`EventEncoderTest.ignoresExecutableCommentUnlessItsStatementExpandedIt`).

**Later find.** An independent test of connectors, run by a model, got 2020-10-05 from `STR_TO_DATE('20279', '%Y%j')`, because the
year had only the digits that `%j` left. As in MySQL, this year now takes four digits, so `27009` needs `%y%j`
(`MysqlSemanticsTest`).
