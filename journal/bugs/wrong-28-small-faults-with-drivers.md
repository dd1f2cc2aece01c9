# WRONG-28: drivers misread NaN and cursor results, and three small faults

**Found by.** An independent test of assumptions about libraries, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| mysql2 read NaN as 3520, and PHP as 0 | MySQL never sends these words, so they are decoded as digits | These two drivers get an error in the text protocol |
| With `useCursorFetch`, Connector/J read no rows of `REVERT LOAD` and `ADMIN` | It requests no cursor for a statement without columns, and then takes the end of the columns for that of the rows | It gets placeholder columns at preparation |
| A view that was recreated from `SHOW CREATE VIEW` read another table | The text omitted the database of its unqualified names | The clause `DEFAULT DATABASE` |
| An unreadable `lost+found` failed a wildcard that it could not match | Every failure ended the listing | Only a path that could hold a match does |
| `PERCENTILE_APPROX` beside `COUNT(DISTINCT)` exceeded the memory | Replicas kept a sketch for each distinct value | A second scan computes the sketches by the group's keys alone |

**Failed attempt.** One placeholder: the driver copies the flags of each result column from the prepared ones.

**Rejected.** NULL or an error for all drivers: JDBC and Python drivers read NaN correctly. A placeholder for all drivers: the C API
refuses another column count at execution.

**Tests.** `MysqlClientsTest.sendsNonFiniteTextOnlyToDriversThatDecodeIt` and `cursorReturnsRowsOfAdministrativeStatements`,
`ViewStatementsTest.definitionRecreatesViewOfAnotherDatabase`, `LocalFileSourceTest` and
`QueryEngineTest.keepsOneSketchPerGroupBesideDistinctAggregate`.

**Cost.** A query with a sketch and a DISTINCT aggregate scans twice.
For mysql2 and PHP, results with floating-point columns take the slower row path. A driver is recognized only if it sends
its name, which Connector/J omits with `connectionAttributes=none`.
