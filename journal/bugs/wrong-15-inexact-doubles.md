# WRONG-15: floating-point values entered exact columns with changed digits

**Found by** an independent test of input formats, run by a model.

**Symptom.** `INSERT` stored 1234568000 for the FLOAT 1234567936, and 1152921504606847000 for `POWER(2, 60)`. In a push,
`id - POWER(2, 64)` stored -385 for -1, and `FROM_UNIXTIME` rounded nanoseconds.

**Cause.** Doubles were converted through their shortest text. Only the final result of a push had the check for 15 digits.

**Fix.** `ValueCaster.castResult` has that check for pushes and `INSERT ... SELECT`. The bytes of `VALUES` are fingerprinted and cannot
change, so `InexactValues` fails the push where it would start to parse; the repeat of a committed statement never gets there.
`DIV` and powers of two are exact. In loads, `DoubleGuard` also checks the operands of sums and casts. `RoundingGuard` rejects a
stored time that `FROM_UNIXTIME` would round.

**Rejected.** Checking `VALUES` before the push: the retry of a statement that 0.2.0 committed would be told that it failed.

**Test.** `RowMappingTest.storesTheExactIntegerOrRejectsItsRow` and `rejectsATimeThatWouldBeRounded`;
`InsertTest.storesAnIntegerWithItsDigitsOrFails` and `recognizesTheRepeatOfACommittedInexactValue`.

**Cost.** An `INSERT` of a DOUBLE with 16 or 17 digits into a wide DECIMAL needs `ROUND`.

**Operands in statements.** The planner of `INSERT` did not know the target's types, so it stored changed digits for a `CAST` or a
small difference of large DOUBLEs. `ExactColumns` now traces each integer or DECIMAL target down the plan, through subqueries,
groups, windows and unions, and applies `DoubleGuard`. The twins were `VALUES`, `CREATE TABLE AS`, `SUM`, a cast of a FLOAT, and
constants, which were folded before the guard saw them, in loads too. A labelled statement that fails this check runs again
without it, only to be compared with its label. Test: `InsertTest.checksTheFloatingPointOperandsOfExactColumns`.

**Second find.** An independent test of sessions, run by a model, stored 1152921504606847000 for PyMySQL's float `2.0**60`. A bare
literal stays text, which `InexactValues` did not check. It now refuses one that has an exponent, more than 15 digits and a magnitude
of at least `1e15`. A smaller one keeps its digits as written, as before.

**Third find.** An independent test of the query fixes, run by a model, stored changed digits for `(id - large) * 1000` and
`CAST(large AS BIGINT) / 10`, because the guard stopped at products and quotients. It refused the correct `LEAST(large + 1, 100)`,
`CAST(large AS BIGINT) DIV 1000000000` and `CAST(POW(2, 53) AS BIGINT)`, and also both remedies of its message. The guard now follows
every arithmetic operand with the error that a later rounding hides (`Tolerances`), skips the unselected operands of an extremum,
and accepts a cast of an integer below 2^53. The message names a cast through `CHAR`, which loads no longer remove.

Its cost: a sum or cast of a large DOUBLE is now also refused inside a product or an unrounded quotient.

**Functions and variable divisors.** `ROUND((id - large) / divisor)` stored 0 for 7, and `SQRT(id - large)` 0 for 2, because their
tolerances depend on the row and were taken as unlimited. The twin was a product of two columns within a rounded quotient.
`ErrorEstimator` now computes such a call together with a bound of its error, and `ErrorColumns` carries that bound through groups,
joins and `UNION ALL`. Tests: `StoredErrorsTest`, and the two above.

Rejected: a tolerance of 0 refuses correct percentages of large sums. A tolerance expression for each operand repeats the divisor,
and so can exceed the limit of a plan's size.

Its cost: such a `DOUBLE` aggregate is computed twice, once for its error. Below `UNION`, `INTERSECT`, `EXCEPT`, a restricted
view or an input that a subquery reads again, the tolerance is 0, so a sum or cast of a large DOUBLE is refused there.

**Two regressions of that fix**, found by an independent test of SQL, run by a model. `SQRT` of a zero difference was refused at any
rounding, because its error interval left the domain; the interval is now cut at 0. The error of a window function was a second window,
so a share of a total fitted a third of the rows; windows now carry no error.

**Remains.** `ROUND(SUM(id - large) OVER () / divisor)` stores changed digits.
