# CRASH-15: copies of a large catalog, and open listings, ended a node

**Found by** an independent stress test and a test of the known issues, run by a model.

**Symptom.** With 1,000 tables of 500 columns, 11 running queries with a DDL statement before each, or 40 concurrent lookups in
`information_schema.columns`, ended a node with `OutOfMemoryError`. So did 125 cursors on a `SHOW TABLETS` of 16,000 rows.

**Cause.** Each change of the catalog was decoded into a whole new copy, which the queries kept. Each lookup built a list of all
columns. A cursor kept its listing outside the budget.

**Fix.** A new catalog shares its unchanged tables and views with the previous one. Columns are listed table by table. A cursor on
a listing reserves an estimate of its size in the pool of large statements, and gets `OVERLOADED` if that is full.

**Rejected.** Charging every listing: `SHOW PROCESSLIST` must work on a node whose pools are full.

**Tests.** `MetadataCacheTest` and `TokenBudgetTest.limitsListingsOfCursorsButAcceptsAnySingleOne`.

**Cost.** A node hashes all definitions when the catalog changes. Large statements wait while cursors fill their pool.

**Later.** [Every listing is charged](crash-30-listings-and-computed-strings.md), and the test of `TokenBudget` has another name.
