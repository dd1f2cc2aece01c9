# WRONG-26, one part: the Java client took a proxy's 500 for "loaded nothing"

**Found by.** An independent test of the clients, run by a model.

**Symptom.** A committed push ended with a non-retryable exception.

**Cause.** Only the statuses 502 to 504 counted as an unknown outcome.

**Fix.** Status 408 and every status from 500 are retryable, unless a node says otherwise.

**Test.** `CinderClientTest.retriesPushAfterServerErrorOfProxy`.

**Cost.** A proxy that always fails is retried until the retry timeout.
