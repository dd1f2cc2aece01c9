# CRASH-25: stalled uploads or idle MySQL sessions locked all clients out of a node

**Found by.** An independent stress test, run by a model.

**Symptom.** Beside 4,000 stalled pushes of 1,000 bytes, or 2,317 idle MySQL sessions on a heap of 512 MiB, every new HTTP connection
was reset, also for `/health`.

**Cause.** The connection budget never evicted a push or a session, and both could fill it. The load budget evicts stalled pushes,
but charges a small one less than its connection takes.

**Fix.** A push that waits for its body is evictable, the least recently active first, while such pushes hold most of the memory
outside sessions. Logins are refused once sessions hold three quarters of the budget.

**Rejected.** Evicting uploads like other incomplete requests: a flood of pushes that wait for admission would end the admitted ones.
A stall timeout: a client that sends one byte per period escapes it.

**Tests.** `HttpServerTest.evictsStalledUploadsForNewRequests`, `UploadEvictionTest` and
`MysqlMemoryTest.refusesSessionsBeforeTheyFillTheBudget`.

**Cost.** A node with a heap below about 1.2 GiB accepts a quarter fewer MySQL sessions.
