# LOSS-14: REVERT LOAD read listed times in another zone

**Found by** an independent test of the manual, run by a model.

**Symptom.** In a session in `Asia/Shanghai`, a condition on `COMMIT_TIME` selected one load in `information_schema.loads`, but
reverted eight more hours of loads. Comparisons with `NOW()`, and audit times in `FOR TIME AS OF`, were wrong likewise.

**Cause.** Listings had times in UTC, but statements and `NOW()` use the session's zone.

**Fix.** Every listing has its times in the session's zone, like a `TIMESTAMP` in MySQL (`ResultTable.withTimeZone`).
`TimeLiterals` refuses a time without an offset that daylight saving time repeats or skips.

**Rejected.** Reading the times of a revert as UTC: existing statements would remove other loads, and previews with `NOW()` or an
offset would stay wrong.

**Test.** `CorrectionStatementsTest.revertsFromListedCommitTimeInSessionTimeZone`.

**Cost.** A program that sets `time_zone` and reads listed times as UTC must use a session in UTC.
