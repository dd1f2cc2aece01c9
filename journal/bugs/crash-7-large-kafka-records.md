# CRASH-7: valid Kafka records ended every node

Found by independent tests of sources and of library assumptions, run by models. Each node ran out of heap and passed the partition on.

| Cause | Fix | Test |
|---|---|---|
| The limit on parsed rows counted records, which can have any number of rows | The parser passes on bounded batches. It checks a record's syntax before it passes on a part of it | `MalformedRecordCountTest.passesOnlyValidMessagesInBoundedBatches` |
| The client allocates a decompressed record of any size | `ValueIterator` decodes the batches, and skips an oversized value. The job pauses exactly before it, and can start after it | `KafkaEventLogTest.stopsAtOversizedCompressedRecordAndCanStartAfterIt` |
| Headers raised the size limit of a poll, or were not counted | Keys and headers are never allocated | `KafkaEventLogTest.readsValuesBetweenKeysAndHeaders` |
| The client decompresses a whole batch of the formats before Kafka 0.11 | `LegacyBatch` finds its offsets in one pass, and `ValueIterator` decodes it in a second | `ValueIteratorTest` |
| librdkafka's Snappy batch is one block, which is decompressed whole | Its size is read first. It is charged, or the job pauses before it | `ValueIteratorTest` |
| The part of a response or value beyond the batch size was not reserved, so many jobs exhausted a heap together | `ConsumerMemory` charges it to the node's `LargeRecordBudget` before the allocation. The oldest consumer may exceed that, and stops fetching while others wait | `KafkaEventLogTest.readersOfLargeRecordsAlternateWithinOneBudget` |
| An idle consumer kept its last response and value | `ConsumerNetwork` drops them | None |

A batch whose segments do not fit in memory is halved.

**Failed attempt.** At first, a consumer closed after any progress to release its memory. An independent test of that fix, run by a
model, found that partitions starved: each new connection read every partition's large last record again for its position check, and a
small record in another partition closed it before the checks ended. The consumer now stays open. It sends no fetch while others wait,
and reads at least one record of each partition that it has received
(`KafkaEventLogTest.readerThatReleasedItsMemoryDoesNotReadItsLargeRecordAgain`).

**Rejected.** The client's own decoder with a size limit: it cannot pass an oversized record, and it creates an object for each header.

**Cost.** A value is limited to 1/32 of the heap, and at least 16 MiB. Uncompressed values are copied once more. Jobs with large
records run one after another on a node, and may fetch the rest of a response again. Old batches are decompressed twice.
