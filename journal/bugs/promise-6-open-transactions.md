# PROMISE-6: open two-phase transactions starved the pushes of their tablet

- **Found by** an independent test of the clients, run by a model.
- **Symptom.** Beside transactions with 135 or more loads, a push to an almost empty table failed with "compaction is behind".
- **Cause.** Each confirmation charged the whole part to `CompactionBacklogThrottle` for a second, and a two-phase transaction
  confirms its part again at each load, and after each election or restart.
- **Fix.** A pending part records how many of its segments are confirmed, and only the others are charged. Recovered segments
  count as confirmed.
- **Test.** `CompactionTest.delaysNoLoadWhenLargeOpenPartIsConfirmedAgain`.
- **Cost.** A push that repeats its confirmation after more than a second is not throttled again.
