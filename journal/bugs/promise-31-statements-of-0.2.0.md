# PROMISE-31: valid statements and jobs of 0.2.0 failed after the upgrade

**Found by** an independent test of upgrades, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A Kafka job with `from_unixtime(epoch)` rejected values of Python's `time.time()`, and skipped them within its tolerance | The guard of WRONG-15 refused any rounding, but such a DOUBLE is written with 7 fractional digits | The seventh is rounded |
| `(a, b) = (1, 2)` failed, also in stored views | The new binder took lists only for `IN` | It compares them element by element |

**Tests.** `RowMappingTest` and `FunctionsTest.comparesRowsElementByElement`.

**Cost.** Exact times in units of 100 ns are rounded too, as in 0.2.0 and MySQL.

**Not changed.** The fingerprint of an `INSERT ... SELECT` covers its types. `GREATEST` of a date and a string, and a `CASE` with a
constant condition, have other types than in 0.2.0, so a retry across the upgrade gets `LABEL_CONFLICT` and loads nothing.
Recognizing it would need the earlier planner. The changelog has the upgrade step.
