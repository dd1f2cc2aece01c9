# WRONG-34: expressions lost the leading zeros of a path value

**Found by** an independent test of connectors, run by a model.

**Symptom.** With `store=007/` and an INT column `store`, `SET (code = concat('S', store))` stored `S7`. Release 0.2.0 stores `S007`.

**Cause.** The fix of LOSS-36 converted the path's text before all expressions, so a use as text formatted the converted value.
The fix of WRONG-13 did not change that.

**Fix.** `PathText` replaces each conversion of such a value to text, also through `IF`, `CASE` and `IFNULL`, by the path's text.
Comparisons and arithmetic keep the column's type.

**Rejected.** Treating the value as a field without a column: `sold_on = '2027-01-08'` would again exclude `sold_on=20270108/`.

**Test.** `PathColumnTypeTest.expressionsThatNeedTextSeeThatOfThePath`.

**Cost.** None. `WHERE` sees the column's value, as in 0.2.0.

**Second find.** An independent test of that fix, run by a model, saw `SET (s = CAST(m AS INT))` store `007` for `m=007/`. The binder
omits a cast to the operand's own type, so `PathText` saw a bare path value. It now marks each explicit conversion while the
expression is bound. The same test covers it.
