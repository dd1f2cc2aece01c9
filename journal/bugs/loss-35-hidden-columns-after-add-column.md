# LOSS-35: ADD COLUMN made a Kafka job with `hidden_columns` reject every record

Found by an independent test of clients, run by a model.

**Symptom.** Each record had one field too many, and a tolerant job skipped them all.

**Cause.** The job kept its original fields by generating a `columns` option, which turns `hidden_columns` off.

**Fix.** `InputOptions.withFieldNames` sets the fields, and keeps all other options.

**Test.** `ChangedColumnsTest.keepsHiddenColumnsAfterAColumnIsAdded`.

**Cost.** None.
