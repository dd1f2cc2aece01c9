# LOSS-47: `csv_with_names_and_types` dropped the first row of an input without types

**Found by** an examination of leads about formats, run by a model.

**Symptom.** The load succeeded with one row fewer.

**Cause.** The second line was skipped unread.

**Failed attempt.** Refusing a field that starts like a number missed rows of only words. An independent test of loads, run by a
model, also found that it refused an unquoted `Decimal(10,2)`.

**Fix.** `CsvTypeLine` removes the arguments of types, also across separators. Over half of the non-empty names must then be known
types, and none may start like a number.

**Rejected.** Requiring that all names are known refuses user-defined types. Requiring only one accepts any row with the word `text`.

**Tests.** `CsvTest.refusesARowInPlaceOfTheLineOfTypes`, `refusesRowOfWordsAsLineOfTypes` and `skipsLineOfTypesOfCommonWriters`.

**Cost.** A line with no types, or of which half are unknown, is refused. The error names the options that skip it.

**Given up: a first row in which most values are names of types** (`remainders.py row_of_type_names`). Run A exports the column
`name` of type `text`, with the row `image`. Run B exports the rows `text` and `image` without types, but declares this format.
Both send `name\ntext\nimage\n` with the same options to the same table, whose `STRING` column agrees with that type. Run A is valid
and must load one row, so run B loads one too.
