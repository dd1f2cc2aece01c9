# SEEN-6: the leads of the stress test

**Found by** an independent stress test, run by a model.

| Lead | Method | Result |
|---|---|---|
| Concurrent `SHOW TABLETS` of 640,000 tablets ended a node | Read | [Fixed](crash-30-listings-and-computed-strings.md), and not repeated at that size |
| An idle small node answered `OVERLOADED` to a long record | Run | [Fixed](promise-34-record-refused-by-its-own-input.md) |
| Raising `replication_num` may ignore the limit of replicas | Read | `SchemaChanges` checks it against the existing replicas. It does not count those that earlier statements have yet to add, so several can exceed the limit together. Unchanged |
| `BindingReleaser` decodes 4,000 records of any width at once | Read | True. It needs thousands of wide commits that no majority has bound durably, and was not reproduced. Unchanged |
| `RowGroupQueue.DiskQueue.isEmpty` is quadratic in tablets | Read | True, and only slow. Unchanged |
| A record 100 bytes above 16 MiB loaded | None | Not examined |

Not tried: the limits that the test did not reach, long leak runs, blind retries of 50 MB under faults, stalled TLS uploads, and
long constants through Kafka and file loads.
