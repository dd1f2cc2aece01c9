# LOSS-34: DROP COLUMN changed the filter of a Kafka job

Found by an independent test of clients, run by a model.

**Symptom.** After `DROP COLUMN sold_on`, `WHERE sold_on < "2027-02-01"` excluded records with `20270108`.

**Cause.** The field lost its column's type, and was compared as text.

**Fix.** The job pauses if an expression reads the field of a column that the table had at the job's creation and now lacks.
Keeping the type was not possible, because jobs store only column names. So a column that was added after the job's
creation, or dropped and added again with another type, is not covered.

**Test.** `ChangedColumnsTest.refusesExpressionOnTheFieldOfADroppedColumn`.

**Cost.** The job also pauses if the dropped column was a string.
