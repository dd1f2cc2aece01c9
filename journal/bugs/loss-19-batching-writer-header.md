# LOSS-19: `BatchingWriter` dropped one record per batch

**Found by.** An independent test of the clients, run by a model.

**Symptom.** With `skip_lines=1` or `csv_with_names`, 400,000 records stored 399,998 rows, without an error.

**Cause.** Every batch carried the option, but only the first had the header. The writer also ignored `encoding` and
`line_delimiter`.

**Fix.** The writer keeps the header records, and starts each batch with them, unless the caller writes the same header again
after a flush. Refusing the options would have broken programs with one batch. Options that contradict the bytes that it
sends are refused.

**Test.** `CinderClientTest.repeatsHeaderInEachBatch` and `refusesBatchOptionsThatContradictItsEncoding`.

**Cost.** One header per batch. Resuming such an input that 0.2.0 began gives `LABEL_CONFLICT` at the second batch.
