# LOSS-38: after ADD COLUMN and a DELETE, nodes stored NULL in the new column

**Found by** independent tests of the operator's tools and of connectors, run by a model. No release has it.

**Symptom.** A node that had not yet read the new column kept the earlier schema, and loads through it lost that column's values.

**Cause.** The first fix of LOSS-22 counted a `DELETE` by the method that counts a dropped partition, with an old log index.
That also lowered the table's `layoutVersion`, by which nodes learn of changes.

**Fix.** The fix of WRONG-20 removed that count.

**Test.** `CorrectionTest.sendsAddedColumnToNodeThatFirstReadsItAfterDelete`.

**Cost.** None.
