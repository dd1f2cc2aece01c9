# LOSS-39: a driver's cached statement ran in the previous database

**Found by.** An independent test of connectors, run by a model. The fix of LOSS-16 caused it.

**Symptom.** With server-side prepared statements, MariaDB Connector/J ran a `DELETE` in the database from before `USE other`,
although the application had prepared it afterwards.

**Cause.** The driver caches statements by text and by the database that session tracking reports, and Cinder had no session
tracking. Its Node.js sibling does the same. mysql2 caches by text alone, and MySQL Connector/J with `cachePrepStmts` follows only
`setCatalog`: those two have this fault with MySQL itself, but did not have it with release 0.2.0.

**Fix.** OK packets report the database and the tracked variables. For the two MariaDB drivers, which the attribute
`_client_name` identifies, an execution from an earlier database is therefore the application's request, and runs there. For any
other client the server cannot tell a kept statement from a cache hit, so the statement has no current database until the session
returns to its own. Qualified names work, and unqualified ones fail with an explanation.

**Second find.** An independent test of that fix, run by a model, showed that Connector/J 3.1 and 3.3 ignore the database in their
cache. Only that driver from 3.5.6, whose source was read, is now trusted. `ClientDriverTest` covers the versions.

**Rejected.** Tracking alone: mysql2 requests it, and ignores it in its cache. A list of the drivers with unsafe caches: libraries
above the C API have such caches too.

**Tests.** `MysqlClientsTest.driverPreparesCachedStatementAgainAfterUse` and `refusesStatementThatACacheMayHaveKeptAcrossUse`.

**Cost.** A C program that keeps a statement with unqualified names across `USE` gets an error, where MySQL runs it.
