# SEEN-6: the leads of the stress test

**Found by** an independent stress test, run by a model.

| Lead | Method | Result |
|---|---|---|
| Concurrent `SHOW TABLETS` of 640,000 tablets ended a node | Read | [Fixed](crash-30-listings-and-computed-strings.md), and not repeated at that size |
| An idle small node answered `OVERLOADED` to a long record | Run | [Fixed](promise-34-record-refused-by-its-own-input.md) |
| Raising `replication_num` may ignore the limit of replicas | Run | The check ignored the replicas that earlier statements had yet to add. A precondition now counts them, in one pass over all tablets (`StripeTest.countsPendingReplicasAgainstClusterLimit`). New partitions are still checked only against existing replicas |
| `BindingReleaser` decodes 4,000 records of any width at once | Run | True. A pass now also ends at 200,000 bindings (`PublishTest.releasesWideCommitsInSeveralPasses`). An exhausted heap was not reproduced |
| `RowGroupQueue.DiskQueue.isEmpty` is quadratic in tablets | Read | True, and only slow. Unchanged |
| A record 100 bytes above 16 MiB loaded | Read | The limit applies to the incomplete record after each chunk, so a record that ends in the next chunk loads whole. Unchanged. One of exactly 16 MiB was refused if a chunk ended just before its delimiter, which is fixed (`CsvTest.acceptsRecordOfMaximumSizeWhoseDelimiterArrivesLater`). A chunk that ended inside a delimiter such as CR LF still caused that, because the start of the delimiter counted as part of the record. An incomplete record now has a margin of 1 KiB, which also covers a byte order mark and the comma before a JSON object (`acceptsRecordOfMaximumSizeWhenInputPausesWithinItsDelimiter`) |

Not tried: the limits that the test did not reach, long leak runs, blind retries of 50 MB under faults, stalled TLS uploads, and
long constants through Kafka and file loads.
