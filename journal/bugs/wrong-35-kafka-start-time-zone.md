# WRONG-35: the start time of a routine load was read in the table's zone

Found by an independent test of connectors, run by a model.

**Symptom.** A time from `NOW()` or a listing started a job hours early or late if the session and the table had different zones,
so records were doubled or skipped. A time with a UTC offset could also be an hour early at the end of daylight saving time.

**Cause.** The statement cast the time like a loaded value, to a local time in the table's zone.

**Fix.** `StartTimeParser` uses a UTC offset, or else the job's `timezone` property, as release 0.2.0 did. Without either, it refuses
a time that means different instants in the two zones, or that daylight saving time repeats or skips.

**Rejected.** Using the session's zone, as for [LOSS-14](loss-14-revert-time-zone.md): existing statements would silently start elsewhere.

**Test.** `RoutineLoadTest.refusesStartTimeWithTwoMeanings`.

**Cost.** Such statements need a UTC offset, or a session in the table's zone.
