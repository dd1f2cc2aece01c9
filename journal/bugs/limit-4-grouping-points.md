# LIMIT-4: `1.234` was stored as a fraction beside a rejected `1.234.567`

**Found by** earlier reviews, and reproduced by an independent test of the known issues, run by a model.

**Symptom.** A load with an error tolerance rejected `1.234.567`, and stored 1.234 for 1234 in a `DECIMAL(12,3)`.

**Cause.** Each value was judged alone, although the rejected one shows that points group digits.

**Fix.** Without declared separators, such a value fails the load whatever its tolerance, and pauses a Kafka job, if any column or
expression would accept `1.234`.

**Remaining.** A load whose only sign is `1.234` stores the fraction. Nothing tells it from a real one, and refusing it would refuse
ordinary weights and rates. Kafka batches that committed before the evidence keep their values.

**Test.** `ChunkEncodingTest.failsATolerantLoadInWhichAValueShowsGrouping`.

**Cost.** A tolerant load that expects such invalid values needs `decimal_separator: .`.
