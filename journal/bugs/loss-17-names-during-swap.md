# LOSS-17: statements and transactions resolved a table's name twice

**Found by** independent tests of the manual, the clients and corrections, run by a model.

**Symptom.** During a `SWAP`, `DROP PARTITION` of a day dropped a month, and `INSERT` stored NULL or loaded the other table.
After it, a StarRocks client could neither commit nor roll back, and its Flink job never restored.

**Cause.** A statement read the definition by name, and its command resolved the name again. A two-phase step compared its
`table` header with the current name.

**Fix.** An `INSERT` pushes to the table's ID, and starts again if the name moved before its query was planned. `DropPartition`
and `TruncateTable` carry the ID by which their keys were parsed; the coordinator refuses another table, and the node parses
again. A `DELETE` fails if its name has moved during its count; from level 3 the coordinator checks that, since a
second swap hides it from the node.
From feature level 3, a two-phase transaction and its record keep the name of the begin, which its steps may send, and
on which its user's grant counts. A begin under that name tells its user the transaction's ID: without it, as a second
independent test found, a Doris Flink job could not abort its leftovers, and never restored.

**Rejected.** Dropping the check of the `table` header: it catches clients that mix up their transactions.

**Tests.** `InsertTest.storesEveryValueWhileItsTableIsSwapped`, `CatalogTest.refusesPartitionKeyOfTableThatHasLostItsName`,
`TwoPhaseCommitTest.continuesTransactionUnderItsOriginalTableNameAndGrantAfterSwap`.

**Two swaps.** A review of this file, run by a model, reproduced a gap: two swaps that undid each other during the planning passed
the check, so `INSERT INTO t SELECT ... FROM t` copied rows between the tables. The check now uses the query's own snapshot instead
of a later catalog (`InsertTest.readsAndWritesTheSameTableWhileSwapsUndoEachOther`, a race). So does the second count of a `DELETE`.

**Cost.** A name in each two-phase record.

**Remains.** Before level 3, the leader checks the ID without the entries in flight, and a transaction of a renamed table
accepts any name from its user.

**Subqueries of `VALUES`.** An independent test of clients, run by a model, found that `INSERT ... VALUES ((SELECT ...))` lacked the
check, and copied rows between swapped tables. It has it now, and a case in the same test.
