# WRONG-46: a stored `FROM_UNIXTIME` rounded an exact seventh digit

**Found by** a review of the manual against the promises, run by a model.

**Symptom.** `from_unixtime(ticks / 10000000)` stored `.142857` for `.1428571`, as did a DECIMAL or the text `1.1234567`. A
constant argument in an `INSERT`, and `IFNULL(FROM_UNIXTIME(x), '2000-01-01')`, rounded any number of digits.

**Cause.** The fix of PROMISE-31 tolerated every seventh digit, because a DOUBLE clock value is printed with one. The guard ran after
constants were folded, and skipped expressions with the type of text.

**Fix.** `StoredTimes` adds the guard before binding. It tolerates the seventh digit only if an operand is a DOUBLE with a fraction
and 16 or 17 digits, or a field, text or literal that is such a DOUBLE correctly printed. Integers and DECIMAL columns never are.

**Rejected.** Deciding by type alone: CSV and JSON carry a DOUBLE as text. Requiring the shortest form: `%.17g` prints
`1800000000.1428571` for `1800000000.142857`. Testing the argument instead of its operands: milliseconds divided by 1000 are no
printed DOUBLE.

**Test.** `RowMappingTest.rejectsATimeThatWouldBeRounded` and `loadsEveryValueOfADoubleClock`, for the code that pushes, file loads
and Kafka loads share; `InsertTest.roundsOnlyTheSecondsOfADoubleClock`.

**Cost.** A value with a seventh digit is parsed once more. Before finalizing, replicas do not compute a guarded time for an `INSERT`.

**Remains.** Doubles near 1.8e9 are 238 ns apart, so 42% of exact times in units of 100 ns are also printed doubles. Two senders
then push the same bytes, and no server can tell them apart: that field is rounded. A load of many such times is noticed by its
other rows. Expressions see a DECIMAL of Parquet like a number of JSON. `CAST(x AS DECIMAL(17,7))` declares a field exact.

**Nanoseconds.** An independent test, run by a model, found that the field `1.8000000001428572e+18` is now rejected. As a number, it
equals an exact count of 100 ns, so it stays rejected; `CAST(x AS DOUBLE) / 1e9` loads it.
