# CRASH-31: a query that could never fit first wrote gigabytes to disk

**Found by** `QueryMemoryTest` on a busy machine. The fix of PROMISE-13 had introduced it, so no release has it.

**Symptom.** A window over a join of 24 GB got no answer for minutes instead of `LIMIT_EXCEEDED`. Other large queries waited for it.

**Cause.** A tablet's whole result went to a temporary file before its first row reached the operator that would refuse it.

**Fix.** If a sort, window, join or shared input collects the rows, the file ends at the memory limit of a query, and the rest is
streamed. Such an operator nearly always fails before it needs that rest.

**Rejected.** The same bound for every reader: a client's large result could then fail with its replica.

**Test.** `ScanFaultTest.spoolsNoMoreRowsThanTheirReaderCouldRetain`.

**Cost.** None.

**Remains.** Below any other step of the receiving node, such as a join's probe, a limit or `DISTINCT`, a tablet is still written whole
(`knownBugSpoolsWholeTabletsBelowAJoinOfTheReceivingNode`).

**Row hashes.** An independent test of queries, run by a model, found that the hashes with which a scan continues on another replica
took the memory of a join that had fitted before. They are now kept neither for such a reader nor for a tablet with one replica.

**First attempt.** It also bounded the input of a sort with a limit, and of a projection below such operators. An independent test,
run by a model, showed that those fit, and then stalled with a paused replica. Errors of the streamed rest were also reported as
`DISK_FAILURE`.
