package io.cinder.protocol.membership;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.util.List;
import java.util.Map;

/// The cluster-wide number that says which meanings of log entries, messages and files every process understands.
///
/// A reader skips record components that it does not know, so a process may write or rely on something new only once
/// the cluster has reached the level that introduced it. The level never decreases, so an outdated copy is safe.
///
/// [Feature] names what each level from 4 on adds.
///
/// Level 2 adds the features that the changelog marks "after finalizing", and with them:
///
/// - Segments: format 2, also for existing tables, with `minSnapshot`.
/// - Placement: scattered replica sets, `AddStripe`, `SpreadFileLoad`, and probes of suspected nodes.
/// - The detection of old coordinator disks: a nonce in log entries, `LEADERSHIP` records, `VerifyLogPosition` and the
///   nodes' `log-position` files.
/// - Two-phase transactions: the hash of each load, the limit per user, and `TWO_PHASE_EXPIRY` records.
/// - Routine loads: the table's column names, which `RecordJobColumns` adds to earlier jobs; the checksum of the
///   record before the start; and whether a job has consumed all partitions.
/// - Corrections: the version history, several tables in one label record, and the release of removals. A `DELETE`
///   stores its bound `Expression`, so the names and results of scalar functions must not change.
/// - Backups: `restoredVersion` in commits, and negative transaction IDs.
/// - Plans on replicas: joins, `TruncateGroups`, `TopRows`, `MAX_BY`, `MIN_BY`, `REGEXP_REPLACE`, `TIMEDIFF`,
///   `MAKEDATE`, `%X` and `%V`.
/// - Password hashes: the SHA-256 verifier.
///
/// Level 3 adds the changes that the changelog of 0.3.0 marks "after finalizing", and with them:
///
/// - Refusals: the state machine applies the checks of `HandlerRegistry.addPrecondition`, and the removal conflicts of
///   file overwrites.
/// - The recycle bin: `RowRemoval.excludedTablets`, `lastRecycledId` in stored removals, the age check of `RECOVER`,
///   and a `TRUNCATE` without empty successor partitions.
/// - Removal status: the tablets in labels, `DeleteRows.matchedLoads`, `DELETED_LOADS` records and
///   `FindUncountedDelete`.
/// - Two-phase transactions: the table name of the begin, and the `prepared_timeout` of a begin or load.
/// - File loads: `SourceFile.maxChangeTimeNanos`, and fingerprint version 2 with `SubmitFileLoad.version1Fingerprint`.
/// - Revocations: they cancel backups, restores, and file loads that lose their `FileLoadSpec.sourceScope`.
/// - Labels: `inputBytes`, and `CommitTransaction.markers`.
/// - Restores: `BackupLabel.kind`, `backupName` and `frozenTime` of tables, the log indexes of former table names,
///   and `TABLE_COPY` and `RESTORED_COMMIT_KIND` records.
/// - Unused partitions: `CreatePartitions.dropsIfUnused`, `lastClaimantId` of partitions, and `DropUnusedPartitions`.
/// - The load history: `EraseLoadErrors`.
/// - The audit log: `BeginAudit.node`.
/// - Routine loads: `RoutineLoadJob.columnTypes`, `Position.consumedRange`.
/// - Views: `ViewDefinition.sources`, which finalizing, or else a change of columns or a swap, adds to earlier views.
/// - The version history: wall times that may descend, `CLOCK_STEP` records and `NodeClocks`.
/// - Users: `creationIndex`, which is compared with `beginIndex` of transactions, `ownerIndex` of routine loads and
///   `definerCreationIndex` of views.
///
/// These need no level, because earlier releases ignore them and their zero values mean the earlier behavior:
///
/// - Files: a node's `scrub` and `scrub-due` files, the fingerprint records of `LogFormat`, and `fingerprint`,
///   `roundNumber`, `rowsetsBeforePurge`, `incarnationNumber`, `finishedPasses`, `isUnmergeable` and `unreadLogRanges`
///   in checkpoints.
/// - Purges: `previousPassId`, `incarnation` and `continuesPreviousPass` in `PollPurgePass`.
/// - Hints: `RaftEnvelope.syncNanos`, and `silentNodeIds` in the response to a `Heartbeat`.
/// - Messages: `clusterId` in `PollPublishes`, `ProbeLeader` and `GetCoordinatorAddresses`;
///   `CommittedPosition.epochNonce`; `pendingLossCount` and `epochMillis` in `Heartbeat`; `isSubjectToLaterDelete` in
///   `ListRecycleBin`; `nodeEpochMillis` in `SnapshotPoint.AtTime`; `logMessage` in the failure of a request;
///   `refusesLoads` in `Heartbeat` and `NodeStatus`; the progress and failures in `PollFileTask` and
///   `PollRoutineTasks`; `hasRemovedRows` in two listings; `lastRemovalIndex` in `ReadTabletSizes`.
///
/// Release 0.4.0 adds these without a level. A process of 0.3.0 ignores them, and never sends them:
///
/// - Hints for placing and scheduling work: `taskDelayMicros`, `pushDelayMicros` and `slowNodes` of a `Heartbeat`;
///   `priority`, `isRedirectable`, `backlog` and `isDeclined` of scans; `DeferredBegin.mayWait`; and
/// `hasSpareCapacity`,
///   `isInTime` and `isIdle` in `PollRoutineTasks`, without which a task counts as late.
/// - Filters whose senders also accept the whole response: `ListRoutineLoads.jobName`, `ListRoutineTasks.jobIds`,
///   `ReadTabletSizes.partitionKeys`, and `runningKeys` with `unchangedJobIds` in `PollRoutineTasks`.
/// - Figures for listings: `FileLoadStatus.activity`, and the queries in `PushStatistics`.
/// - Values that matter only to features of level 4: `CreatePartitions.tableId`, which until then is the only table of
///   its transaction; `lastRemovalNumber` of snapshots; and `purgeIndex` and `removalDigest` of backups.
/// - The `SegmentSection` with the bounds of columns, which follows the footer that 0.3.0 reads.
///
/// Three changes apply at every level, because a cluster that needs them cannot finalize: `AddStripe` has no effect
/// with fewer nodes than replicas, stored refusals are truncated, and an oversized catalog is sent without its
/// comments, and if necessary with `ReadResponseChunk`.
public final class FeatureLevel {
    /// Release 0.1.0, whose processes report no level.
    public static final int LEVEL_1 = 1;

    /// Release 0.2.0.
    public static final int LEVEL_2 = 2;

    /// Release 0.3.0.
    public static final int LEVEL_3 = 3;

    /// Release 0.4.0. Code tests for it by the name of a [Feature].
    public static final int LEVEL_4 = 4;

    /// The lowest level at which a node serves; see [UpgradeGate]. Coordinators also replay the entries of lower ones.
    public static final int MIN_SERVED = LEVEL_3;

    /// The highest level of this release. A new cluster starts at it.
    public static final int SUPPORTED = LEVEL_4;

    private FeatureLevel() {}

    /// Returns the level that a record component states, which is 0 if its writer does not have that component.
    public static int decodeLevel(int component) {
        return Math.max(LEVEL_1, component);
    }

    /// Tells an operator what to do with a cluster whose `featureLevel` is below [#MIN_SERVED].
    public static String describeUnservedLevel(int featureLevel) {
        return ("The cluster has featureLevel=%d, but this release serves from %d. Either restart every process with this "
                        + "release, which finalizes the upgrade, or, to avoid downtime, upgrade to release 0.3.0 and run "
                        + "ALTER SYSTEM FINALIZE UPGRADE first.")
                .formatted(featureLevel, MIN_SERVED);
    }

    /// Throws `UNSUPPORTED` unless the cluster has reached the level of `feature`.
    public static void checkEnabled(int clusterLevel, int requiredLevel, String feature) {
        if (clusterLevel < requiredLevel) {
            throw new CinderException(
                    ErrorCode.UNSUPPORTED,
                    "%s needs featureLevel=%d, but the cluster has %d; upgrade every process, then run ALTER SYSTEM FINALIZE UPGRADE"
                            .formatted(feature, requiredLevel, clusterLevel));
        }
    }

    /// Throws unless each process in `levelsByProcess` supports `featureLevel`.
    public static void checkSupport(Map<String, Integer> levelsByProcess, int featureLevel) {
        List<String> blockingProcesses = levelsByProcess.entrySet().stream()
                .filter(entry -> entry.getValue() < featureLevel)
                .map(Map.Entry::getKey)
                .toList();
        if (!blockingProcesses.isEmpty()) {
            throw new CinderException(
                    ErrorCode.INVALID_ARGUMENT,
                    "These processes have not reported support for featureLevel=%d: %s. Upgrade, start or drop them"
                            .formatted(featureLevel, String.join(", ", blockingProcesses)));
        }
    }
}
