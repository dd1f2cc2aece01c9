# CRASH-9: a renamed string field or a long constant ended nodes

**Found by** independent tests of input formats and of overload, run by models.

**Symptom.** `note = description` on 0.7 MB of Parquet, or a constant of 6,000 characters on 0.7 MB of CSV, ended each node with a
1 GiB heap.

**Cause.** An assignment copied its result into the column once for each row, and only functions were charged for their strings.

**Fix.** An assigned string shares the dictionary of its source (`LoadKernels.convertStrings`), every copy is charged, and
`RowTransformer` halves a slice whose strings exceed the limit. The change came with the fix of WRONG-13.

**Failed attempt.** With slices alone, a load whose stored strings can never fit got `OVERLOADED` at every retry, which
`WorkloadCommandsTest` showed. It now gets `LIMIT_EXCEEDED` once the segments of one chunk take 1/32 of the heap.

**Test.** `RepeatedStringsTest.assignsALongStringWithoutACopyForEachRow` and `computesMoreStringsThanOneSliceMayHave`.

**Cost.** A batch with long computed strings gives more and smaller segments.
