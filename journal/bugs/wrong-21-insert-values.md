# WRONG-21: `INSERT ... VALUES` mixed snapshots, and stored the spelling of numbers

**Found by.** An independent test of the clients, run by a model.

**Symptom.** During pushes, `VALUES ((SELECT COUNT(*) ...), (SELECT SUM(amount) ...))` stored (181, 201), and two spellings of
`NOW(6)` differed. PyMySQL's float 19.99 became the string `19.99e0`.

**Cause.** Each expression was a query with its own snapshot and time. The parser kept a number as its text.

**Fix.** The queries of a statement share a `StatementSnapshot`. One that needs a further table replaces it, and the earlier values
are computed again. A number in a string column is formatted as in a query. Before feature level 3, the fingerprint
covers its spelling, so every release recognizes a retry. Afterwards, that fingerprint is only compared.

**Failed attempts.** Hashing the new encoding, and comparing the earlier one only after a label conflict. During an upgrade, a node of
0.2.0 then answered `LABEL_CONFLICT` to the retry of a statement that an upgraded node had committed. Keeping the spelling at level 3
made `'00501'` a duplicate of `00501`, which stores `501`.

**Rejected.** One query for all expressions: thousands of subqueries would exceed the limits of planning.

**Tests.** `InsertTest.evaluatesValuesAtOneSnapshotAndTime` and `storesValueOfNumberInStringColumnAndTellsItFromItsSpelling`,
and `RollingUpgradeTest`.

**Cost.** Expressions before the first use of a further table run twice. Only the subqueries of a `VALUES` share a snapshot: each
assignment of a `SET` still has its own.
