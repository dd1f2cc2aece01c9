# Known traps and their tests

Doris and StarRocks have fixed, or still have, the failures below. Each one that concerns pushes was matched to a test.
Eight had none; their new tests, marked with *, passed when first run.

| Failure | Test |
|---|---|
| An abort races with the commit | `CommitTest.ignoresAbortAfterCommit` |
| Cleanup of one attempt aborts the next | `CommitTest.keepsSecondAttemptWhenFirstIsAbortedLate` |
| A new leader reuses an ID; a repeated begin conflicts with itself | `CommitTest.returnsSameTransactionWhenBeginIsRepeatedAfterFailover` |
| A timeout is taken for a failure | `PushServiceTest.asksAgainAfterLostCommitResponseAndOtherwiseReportsUnknownOutcome` |
| The response is lost | `PushRetryTest.commitsWholeBodyWhoseClientDisconnectsAndAnswersItsRetry` |
| A disconnect looks like the end of input | `PushRetryTest.loadsNothingFromBodyTruncatedOnRowBoundary` |
| Internal packets are lost or repeated | `PushServiceTest.commitsEveryRowOnMajorityWhenFramesAreLostAndDuplicated` |
| A transaction is orphaned | `PushCrashTest`, `OrphanedTransactionTest` |
| A local error deletes prepared data | `PendingDataTest.keepsUnreadablePartOfOpenTransactionAndReclaimsOtherLogFiles` * |
| An unknown transaction counts as aborted | `CommitTest.reportsNoAbortWhenRecordOfCommitHasExpired` |
| Power loss removes an acknowledged version | `RecoveryTest.keepsEveryCommittedRowWhenAllNodesLosePower` |
| A replica with a gap counts as current | `RepairTest.failsReadAcrossGapAndReportsContiguousVersion` |
| A publish is dropped, lost at failover, or blocked by a dropped partition | `PendingDataTest.bindsPartWhenItsPublishWasDroppedAndTruncated`, `PublishTest` |
| A stale report overwrites a newer one | `MembershipTest.keepsReportedGapWhenOlderHeartbeatArrivesLate` |
| A report outlives its disk | `PublishTest.retainsBindingWhenNodeThatReportedItRestarts` * |
| A move invalidates a quorum; a replica returns to its node | `ReplicaMoveTest` |
| Repair races with publish and compaction | `RandomFaultTest` |
| Compaction removes a query's version | `CompactionTest.readsOldVersionAfterCompactionHasReplacedItsSegments` |
| Decreasing sizes never merge | `CompactionTest.mergesSegmentsWhoseSizesStrictlyDecrease` * |
| Too many versions | `CompactionTest.boundsSegmentCountUnder5000TinyLoadsFrom50Clients` |
| Two tables are read at different times | `ClientTest.readsTwoTablesAtOneLogIndexWhileLoadsCommit` * |
| A client misses its own load | `ClientTest.seesCommitWhenEarlierReadIsStillInFlight`, `refusesSnapshotOnFollower` * |
| A restarted replica is queried too early | `RepairTest.answersFirstReadAfterMissing200LoadsWhileOnePeerIsPaused` |
| Label history keeps per-tablet state | `LabelTest.keepsOnlyLabelOfFinishedLoadWhateverItsTabletCount` *, with 2,000 loads. It passed once with `-Dcinder.loadCount=200000` and a 1 GB heap for three coordinators |
| Write buffers grow with the tablet count | `LoadPipelineTest.stopsReadingWhileSinkIsBlockedAndLoadsInputLargerThanBudget` *, with 500 tablets and 4 MB |
| Values overflow or lose precision; only the first JSON value loads | `PushEndpointTest.rejectsValueThatDoesNotFit`, `loadsEveryJsonObjectWithExactNumbers` |
| A disk is full | `RepairTest.reportsFullDiskAndCatchesUpWhenSpaceReturns` |
| A disk stalls | `RepairTest.confirmsNothingButAnswersReadsWhileLogIsStalled` * |
| The schema changes between prepare and commit | `SchemaChangeTest.loadThatBeganBeforeTheChangeCommitsWithTheDefault` |

The failures of file and Kafka loads were matched later. Two had only random simulation, and got directed tests.

| Failure | Test |
|---|---|
| A retried split mixes with its earlier attempt, or counts twice | `FileLoadFaultTest.repeatsSplitsWhoseCopiesAreAllLost` |
| A file is split inside a quoted field | `SplitReaderTest.readsEachRowOnceWhenFileIsSplitAtAnyByte` |
| A Parquet timestamp shifts | `ParquetReaderTest.convertsOnlyTimestampsThatAreAdjustedToUtc` |
| An aborted batch advances offsets on a follower | `RoutineBatchTest.keepsOffsetsOfAbortedBatchAfterFailover` * |
| A replaced task commits | `RoutineBatchTest.abortsBatchOfTaskThatItsReplacementOvertook` * |
| Offsets have gaps | `RoutineLoadTest.passesTheOffsetGapsOfACompactedTopic`, `passesTransactionMarkersAndAbortedRecords` |
| An offset is out of range | `RoutineLoadTest.pausesWhenRetentionDeletedUnloadedRecords` |
| A topic is recreated | `RoutineLoadTest.pausesWhenTheTopicIsRecreated` |
| Partitions are added | `RoutineLoadTest.readsAddedPartitionsWholeAndReportsLagWhilePaused` |
| A record is malformed | `RoutineLoadTest.pausesAtAMalformedRecordUntilSkippingIsAllowed` |

Replicas cannot resolve a key conflict differently, because tables have no unique keys.

## What reading the code found

The simulation did not yet recover the coordinators with data loss, so it could not find the first three.

| Defect | Fix |
|---|---|
| After a recovery, a node that was not yet fenced could take a new snapshot and read its old rows under the new version numbers | Snapshots carry the epoch |
| Such a node could also answer the scan of a restarted node | Scans carry the epoch |
| Coordinators that all had old disks would assign a node's versions again | A starting node refuses versions below its own. This misses a tablet whose versions have already caught up |
| A delayed registration of an ended process could fence its successor | Registration names the incarnation that it replaces |
| One unreadable segment stopped all reclamation of log files | The pass skips it |

Masking an unreadable rowset like a corrupt one was not enough: transient errors can affect every replica, which would
leave no source. A masked rowset is therefore read again.

For orphaned transactions, a stored window of request numbers was considered and not built. It adds a write to every begin,
and misses a begin whose loader timed out. Reporting old transactions to their loaders costs a short load nothing.
