# LOSS-15: REVERT LOAD removed rows from every table with the label

**Found by** the developers, who documented it. An independent test of the known issues, run by a model, reproduced it.

**Symptom.** One revert emptied both a table and its restored copy. It also removed an unrelated load, which had taken the label
while the first table was in the recycle bin.

**Cause.** The statement could not name a table, although a restore or recovery lets several tables have one label.

**Fix.** `LoadReverter` refuses a label that it finds in several tables, also through a pattern, and lists them.
`AND TABLE_NAME = "..."` selects one.

**Test.** `CorrectionStatementsTest.revertsLabelOfSeveralTablesOnlyInNamedTable`.

**Cost.** Reverting a load in a table and its copy takes two statements.
