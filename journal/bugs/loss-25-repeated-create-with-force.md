# LOSS-25: repeating a CREATE ROUTINE LOAD with `force` skipped or doubled records

Found by an independent test of the manual, run by a model.

**Symptom.** After `STOP`, the same statement started again at `OFFSET_END` or `OFFSET_BEGINNING`. A start time in the
future loaded records at once.

**Cause.** `force`, which a recreated topic requires, also made the default offsets replace stored ones. A time without
a record resolved to the log's end.

**Fix.** In `CREATE`, the default applies only where no offset is stored. A future time is refused. `kafka_offsets` with
`force` still replaces stored offsets, because that is the documented way to request it.

**Tests.** `RoutineLoadContinuityTest.continuesWhenCreateWithForceIsRepeated` and `refusesFutureStartTime`.

**Cost.** To reload a topic, use `kafka_offsets`, a new `offset_group`, or `ALTER`.
