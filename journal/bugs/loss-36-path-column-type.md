# LOSS-36: expressions compared a column from the path as text

Found by an independent test of clients, run by a model.

**Symptom.** `PRECEDING FILTER sold_on < "2027-02-01"` excluded the rows under `sold_on=20270108/`.

**Cause.** The path's text was converted to the column's type after the preceding filter and the assignments.

**Fix.** The conversion runs first, as it does for a field.

**Test.** `PathColumnTypeTest`.

**Cost.** A path value that does not fit its column rejects its rows even if the preceding filter excludes them. Assigning
the column in `SET` keeps the value as text.
