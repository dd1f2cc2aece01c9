# WRONG-11: `cinder load` doubled a file after a rename or a rollback

**Found by** independent tests of clients and of operator tools, run by a model.

**Symptom.** After `RENAME`, `SWAP` or `RESTORE ... AS`, a rerun loaded its files again. A load into a table that had taken the
old name committed its rows and then reported a conflict. After a rollback to 0.1.0, that release's rerun doubled the files.

**Cause.** Labels hash the table's name, but stay with its ID. The label of 0.1.0 was read and never written.

**Fix.** From feature level 3, a table records its former names, also in backups, and a derived label belongs to each table
separately. `FilePusher` looks up the labels of all names, in that table only, and a conflict of a label without rows is no
failure. Before level 3, a content label without a name makes it refuse the file after a rename. At level 1 the rows commit
under the label of 0.1.0.

**Rejected.** Hashing the table ID, which a restore changes. One inherited seed per table: a restored copy and its original,
or two generations of a staging table, would share it.

**Later finds.** Independent tests of clients and of upgrades, run by a model, broke this fix in three ways.

- Each request resolved the name again, so a `SWAP` sent a retry or the markers to the other table. A lookup now returns the
  table's ID, and the file's pushes state it. The node checks the privilege on the current name. Refusing a moved name instead
  would have left the loaded table without markers.
- The command assumed level 1 on a node of 0.2.0, and so did not exclude an overlapping run on an upgraded node. It now infers
  the level from `information_schema.tables`, which has row counts only from level 2.
- `CREATE TABLE LIKE` copied the former names, so a daily `SWAP` accumulated them. The copy now has none.

**Tests.** `FilePusherTest`, `LoadAndSqlCommandTest.skipsLoadedFileAfterRenameRecoveryAndRestore` and
`loadsPathAndContentAgainIntoTableThatTookTheName`.

**Cost.** Each former name adds a read of the file and about 30 lookups. At level 1, or through a node of an earlier release, a
file that is compressed after its load is refused instead of skipped. Each push of a file reads the catalog from the leader.

**Remains.** A file of an earlier release counts as new if its table was renamed before level 3: nothing recorded the old name.
A node of an earlier release ignores the table's ID. At level 1, the command of 0.2.0 uses another label than this one and that
of 0.1.0, so runs of both that overlap in time can load one file twice.
