# WRONG-14: load expressions ignored the declared separators

**Found by** an independent test of input formats, run by a model.

**Symptom.** With a decimal comma, `IF(unit = 'g', weight / 1000, weight)` stored 1234 for 1.234, and `COALESCE(cents, 0) / 100`
stored 0.015 for 15.

**Cause.** The binder types a choice between text and a number as text. SQL's cast then read fields without the input's syntax,
and the final conversion read computed numbers with it.

**Fix.** `ConversionPlanner` replaces each cast of text by the input's conversion, and moves it into the branches. So no number
passes through text, and each use of a field converts as a column would, including blanks and the check for `1.000`.

**Rejected.** One inferred type for each field: `NULLIF(x, 'n/a') / 100` needs both the text and the number.

**Test.** `RowMappingTest.readsEachUseOfAFieldWithTheDeclaredSeparators`, `convertsARenamedFieldLikeTheFieldOfAColumn` and
`rejectsAnAmbiguousPointUnlessTheExpressionExpectsAFraction`.

**Cost.** A field is parsed once for each use. Without a declared separator, `x * 1000` and `ROUND(x)` read `1.500` as a fraction
unless semicolons separate the fields, because the column says nothing about the unit of `x`.
