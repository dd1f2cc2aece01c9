# LOSS-34: DROP COLUMN changed the filter of a Kafka job

Found by an independent test of clients, run by a model.

**Symptom.** After `DROP COLUMN sold_on`, `WHERE sold_on < "2027-02-01"` excluded records with `20270108`.

**Cause.** The field lost its column's type, and was compared as text.

**Fix.** The job pauses if an expression reads the field of a column that the table had at the job's creation and now lacks.

**Second fix.** An independent test of connectors, run by a model, showed what that missed: `ADD COLUMN code INT` turned `007` into
7 in the expressions of a running job, and the drop of a column that was added later went unnoticed. From feature level 3, a job
records the table's column types when it is created or altered, or at the finalization. `FieldTypeCheck` pauses the job if a field
of an expression has another type, until an `ALTER` states that clause again.

**Rejected.** Keeping the earlier types: an added column needs the field in its own type, and `WHERE` sees that column.

**Test.** `ChangedColumnsTest.refusesExpressionOnTheFieldOfADroppedColumn` and
`RoutineLoadContinuityTest.pausesWhenAColumnChangeRetypesAFieldOfAnExpression`.

**Cost.** The job also pauses if the dropped column was a string, or if the new type happens to give the same results. Before
the finalization, only the first fix applies.
