# WRONG-10: a view returned other values after ADD COLUMN

**Found by** independent tests of queries and of corrections, run by a model.

**Symptom.** After `sales` gained `name`, the `name` of a view over `sales JOIN stores` was NULL. `NATURAL` joins, `DISTINCT *`,
ordinals and correlated names gave other rows, and unions and aliases failed.

**Cause.** A view stored only its text, which was bound to the current columns.

**Fix.** From feature level 3, coordinators record the column names of each table that the text names, for earlier views when the
upgrade is finalized. `RecordedColumns` gives the query those, in that order. A dropped one fails only the queries that read it.
Tables go by name, so this also holds after a swap or a restore.

**Failed attempt.** The first version recorded every column and counted them against the limit of all views. An independent test
of upgrades, run by a model, showed that 250 small views of a wide table then left no room for another. Unnamed columns are now
recorded only if the text can use them, and have their own limit.

**Test.** `ViewStatementsTest.keepsItsRowsWhenATableGainsAColumn` and `ViewCommandsTest`.

**Cost.** Up to 8 million more characters in the catalog.

**Views that finalization missed.** A view of 0.2.0 stayed unprotected if its database was then in the recycle bin, its table was
absent, or the earlier views had recorded 6 million characters. `ALTER` of columns and `SWAP` now record the earlier columns for
such views, and are refused if those exceed the limit. Test: `recordsColumnsOfTableThatWasAbsentAtTheUpgradeBeforeTheyChange`.

**Remains.** A view of 0.2.0 keeps the meaning that it has at finalization, or when it is next usable: that release stored no other.

**Later find.** An independent test of this fix, run by a model, hid a column list behind an alias with `$` or a non-ASCII
character, and the view could not be read. Such a text now records all columns.
