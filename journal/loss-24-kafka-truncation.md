# LOSS-24, LIMIT-3: a Kafka log that was truncated and regrew was not detected

Found by independent tests of sources and of the known issues, run by a model.

**Symptom.** After a broker was restored from older files, a job skipped about 100 new records with a lag of 0.

**Cause.** A resuming consumer compared only the last loaded record. It jumped over the offsets after it, such as those of
an aborted transaction, and accepted any compacted topic in which that record was absent.

**Fix.** `PositionCheck` reads up to the stored position, and refuses any record after the last loaded one, also if retention
has removed that one. From level 3 a position stores its `ConsumedRange`: a surviving record in it must not be newer than
every consumed one. The search for a record before a job's start no longer ends after 16 offsets.

**Option that lost.** Checksums of several recent records: compaction can remove any fixed number of them.

**What remains.** Once retention has removed every offset before the position, the broker's answers are the same for both
logs, so no consumer can tell them apart. A compacted topic whose new records have old timestamps also looks intact if
the last loaded offset is empty.

**Tests.** `KafkaEventLogTest.detectsRecordsAtOffsetsThatHadNone` and `detectsNewerRecordInCompactedTopicWithoutTheLastLoadedRecord`.

**Cost.** Two numbers per position. After a new connection, the aborted records before the position are fetched again.
