# PROMISE-34: a record that could never fit got a retryable error

**Found by** an independent stress test, run by a model.

**Symptom.** An idle node with a heap of 112 MiB answered `OVERLOADED` to a record of 6 or 7 MiB, and `LIMIT_EXCEEDED` to a longer one.

**Cause.** The memory for its segments was compared with the empty pool, of which the push's own input and workspace hold a part.

**Fix.** The pipeline compares it with what the pool has left beside them.

**Test.** `LongRecordTest`.

**Cost.** None.

**Remains.** A file load or Kafka batch with such a record was not tried.
