# LOSS-24, LIMIT-3: a Kafka log that was truncated and regrew was not detected

Found by independent tests of sources and of the known issues, run by a model.

**Symptom.** After a broker was restored from older files, a job skipped about 100 new records with a lag of 0.

**Cause.** A resuming consumer compared only the last loaded record. It jumped over the offsets after it, such as those of
an aborted transaction, and accepted any compacted topic in which that record was absent.

**Fix.** `PositionCheck` reads up to the stored position, and refuses any record after the last loaded one, also if retention
has removed that one. From level 3 a position stores its `ConsumedRange`: a surviving record in it must not be newer than
every consumed one. The search for a record before a job's start no longer ends after 16 offsets.

A second change added a 7-bit fingerprint of each of the last 32 offsets, which also detects new records with old timestamps. It misses
one surviving record in 127.

A third change uses three more facts.

- Compaction removes a record only for a later one with its key. The range stores a checksum of the last record's key. If that record is
  missing, the check reads on from the position until it finds the key, and pauses at the end of the log.
- The range has a lowest timestamp, which reveals a backfill of older events.
- A broker returns whole batches. If `DeleteRecords` has moved the log's start into a batch, the last loaded record is still in the response,
  and is compared. The earlier argument for LIMIT-3 had overlooked this.

An independent test of that change, run by a model, paused a job on an intact log: the key's tombstone had expired, and
`delete.retention.ms` was then raised. The key now stores the setting from the start of its reader, which costs one request, and the
lower value counts (`KafkaEventLogTest.requiresNoSuccessorAfterTombstoneRetentionWasRaised`).

A review of feature levels found that `ReportJobError` carried the range below level 3. Its handler compares only offsets, so no
state diverged. It now omits the range, as commits do (`TaskContextTest`).

**What was given up, and why.**

- *A false pause.* The setting is lowered, the last loaded key's tombstone expires before the job reads it, and the setting is restored.
  In a second run the setting never changes, but the log is rewritten, with records at those two offsets that compaction then removes for
  later ones. Kafka keeps no history of settings, so a job that was not running meanwhile gets the same records and settings in both runs.
  The second has skipped a record and must pause, so the first pauses too. The message names this cause.
- *The log starts at the position P, with a new batch* (LIMIT-3). Run A: the job loads up to P, a producer sends the batch B, and retention
  deletes all before it. Run B: the job loads up to P, the broker and its metadata are restored, a producer fills the log up to P and then
  sends B, and retention deletes all before it. The topic ID, the leader epochs and the start offset are equal, and the only segment has the
  same bytes, with B's timestamps and producer ID. So `Metadata`, `ListOffsets`, `OffsetForLeaderEpoch` and `Fetch` have the same answers.
  Run A is ordinary and must not pause. In run B no consumer can read the skipped records any more.
- *Compaction has left none of the last 32 offsets, the last loaded key occurs again, and the surviving new records have timestamps within
  the loaded ones* (LOSS-24). Run A loads X at offset 50 and keeps its log. Run B loads Y there, and its log is then rewritten into that
  of run A. The final logs are equal, so only the stored position can tell X from Y. Any one of N loaded records can be the nearest
  survivor, so for a position of fewer than N bits two such runs exist. The table does not help: it holds transformed rows, without offsets.
- The key is not required if the last record was a tombstone, or was read more than half of `delete.retention.ms` ago: an intact log
  loses a deleted key altogether. Records before the job's start, or before its position when level 3 began, have nothing to be compared with.

**Option that lost.** Remembering that the monitor of a paused job once saw a short log. A deposed leader shows the same, and the log can
regrow between two samples or while the job is stopped.

**Tests.** `KafkaEventLogTest.detectsRecordsAtOffsetsThatHadNone`, `detectsNewerRecordInCompactedTopicWithoutTheLastLoadedRecord`,
`checksCompactedTopicWithoutRecentRecords` and `comparesDeletedRecordInTheFirstBatchOfTheLog`. `known_kafka_truncation.py` shows what remains.

**Cost.** Five numbers and 32 small ones per position, and a checksum of each key. After a new connection, the aborted records before the
position are fetched again. If the last loaded record was compacted, so is the backlog up to the next record with its key.
