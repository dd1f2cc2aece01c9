# LOSS-8: an accepted DELETE made its table unreadable

**Found by** independent tests of corrections and of the manual, run by a model.

**Symptom.** After `DELETE ... WHERE id = 1 AND REGEXP_REPLACE(...) = ...` beside a row with a long text, every query and
purge failed with `LIMIT_EXCEEDED`. About 200 ordinary deletes exhausted a query's memory. A cast that failed for other rows
made `COUNT(*)` take 5 to 10 s. A condition of over 500 levels gave `CORRUPT_DATA`.

**Cause.** The statement's count uses pruning, and evaluates each conjunct on the remaining rows. Later scans evaluated the
whole condition on every row, also of later loads, held one reservation per delete, and passed on limits of single values.
Only the decoder limited the depth.

**Fix.** `RemovalFilter` first restricts the rows to the delete's loads. `DeleteCondition` then evaluates each conjunct on the
rows that the others leave, so their order does not matter. A constant limit of a function (`ValueLimitException`) keeps the
row, like an overflow. All deletes of a scan share one reservation, and a batch with over 4 MiB of computed strings is split.
A refused reservation for a single row still fails the query, because keeping the row would undo its deletion. Deeper
conditions than 499 levels are refused, and stored ones are decoded, so affected tables are readable again.

**Second find.** An independent test of upgrades, run by a model, found that the first limit, 500, was one too high for replicas
of 0.2.0, whose decoder also counts the type of the innermost operand.

**Tests.** `ErasureTest`: `acceptsOnlyConditionsThatRelease020Decodes`, `keepsRowsThatExceedValueLimits`, `sharesMemoryBetweenDeletes`,
`splitsBatchWhoseStringsExceedMemory` and `refusesDeepConditionButReadsStoredOne`.

**Cost.** A delete copies its columns when earlier filters have excluded rows of the batch. No format changes.
