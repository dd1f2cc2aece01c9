# ACCESS-2: rejected values reached logs and users with only LOAD

**Found by** independent tests of clients and of access control, run by a model.

**Symptom.** The two-phase endpoints and `OtherMsg` of `SHOW ROUTINE LOAD` showed another user's rejected value. Nodes logged
it when a Kafka job exceeded its tolerance, or a client repeated a failed load. An S3 token with a line break was logged too.

**Cause.** The error code decided whether a message was confidential, but abort reasons travel as `TRANSACTION_ABORTED`, and
the limits of functions as `LIMIT_EXCEEDED`. The JDK's HTTP client quotes a header that it refuses.

**Fix.** A `CinderException` gets its redacted message where it is created, and keeps it through wrappers and requests
between processes. Every stored abort reason counts as confidential. Logs and `OtherMsg` use the redacted message, and
`TransactionGateway` applies the rule of the history to a status. S3 properties with control characters are refused. A backup
omits the value in the reason of a paused routine load.

**Test.** `LoadErrorAccessTest`, `RoutineLoadTest.hidesInvalidRecordFromLogsAndFromUserWithoutSelect`, `TransportRpcTest` and
`S3FileSourceTest`.

**Cost.** The log of a push that the coordinator aborted no longer has the reason; the load history has it. While the leader
runs an earlier release, a two-phase client needs `SELECT` to read its own abort reason.
