# LOSS-37: `Push.ofFile` of a pipe committed no rows

**Found by.** An independent test of the clients, run by a model.

**Symptom.** `pushBatch` returned normally with 0 rows, and the label was used up.

**Cause.** The JDK takes the size of the path, 0, as the content length.

**Fix.** `Push.ofFile` refuses anything but a regular file, because a retry needs the same bytes.

**Test.** `CinderClientTest.refusesFileWhoseSizeIsNotItsContentLength`.

**Cost.** None.
