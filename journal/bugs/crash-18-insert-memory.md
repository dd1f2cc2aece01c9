# CRASH-18: an `INSERT` of computed strings ended its node

**Found by.** An independent stress test, run by a model.

**Symptom.** 2,000 rows of `LPAD('n', 1000000, 'x')` gave `OutOfMemoryError`. A statement of 5.6 MB and 490,000 tokens got the
retryable `OVERLOADED` from an idle node for ever.

**Cause.** The statement kept each distinct computed value outside any budget. The limit for tokens ignored that the statement's
own text, and the guarantees of the other pools, come out of the same share.

**Fix.** `ComputedValues` charges its strings, or its largest row if that is more, like statement text. Text, tokens and values
are compared with what an idle node can give one statement, and more is `LIMIT_EXCEEDED`.

**Tests.** `InsertTest.refusesComputedStringsBeyondTheMemoryForStatements` and `TokenBudgetTest`.

**Cost.** One statement can compute strings of about 4% of the heap. For a prepared statement, the limit assumes the size of its
bound text, so one within about 2% of it can still get `OVERLOADED`.
