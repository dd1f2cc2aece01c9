# LOSS-43: rows after a record that is cut inside a nested array were not counted

**Found by** an independent test of connectors, run by a model.

**Symptom.** A Kafka record with many JSON objects, one of them cut inside a nested array, lost all its rows. Those after the
cut did not count against `max_error_number`.

**Cause.** The cut object encloses the later ones, which look like elements of its array. The fix of LOSS-18 counted them only
if the text started with `[`, and never counted a row that follows a cut after a colon.

**Fix.** In a record that is never closed, `MalformedRows` counts each object that has a key that the load reads. Malformed
lines of pushes and file loads use the same count.

**Rejected.** Counting every enclosed object: one truncated order with 20 items would count 21 times.

**Test.** `MalformedRecordCountTest.countsEachRowOfAMalformedMessage`.

**Cost.** In a truncated record, a nested object that has the key of a column counts too.
