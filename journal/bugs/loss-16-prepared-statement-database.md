# LOSS-16: a prepared statement ran in the database of a later `USE`

**Found by.** An independent test of the manual, run by a model.

**Symptom.** A `DELETE` that was prepared in `staging` removed a row of `production`. A DATETIME parameter lost its UTC offset.

**Cause.** A prepared statement stored only its text, and the parameter decoder ignored the last 2 of 13 bytes.

**Fix.** The statement stores its database, and executors read the current database from `StatementContext` instead of the
session. A parameter with an offset is bound as the equivalent text.

**Test.** `MysqlClientsTest.preparedStatementKeepsItsDatabaseAfterUse` and `BinaryValuesTest`.

**Cost.** As in MySQL, a statement that is prepared without a current database must qualify its names.
