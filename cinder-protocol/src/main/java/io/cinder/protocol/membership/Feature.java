package io.cinder.protocol.membership;

/// A change of log entries, messages or files that a process may use only once the cluster has its [FeatureLevel].
///
/// The comment of a constant lists its formats. Constants are in alphabetical order, and are never stored or sent.
public enum Feature {
    /// The functions, operators and clauses of `AddedSyntax`, in queries, views, `DELETE` conditions and load jobs;
    /// the plan step `Unnest`, and the aggregations `PERCENTILE_CONT` and `PERCENTILE_DISC`.
    ADDED_SYNTAX(FeatureLevel.LEVEL_4, "This syntax"),

    /// File loads and routine loads with `format=avro`.
    AVRO_JOBS(FeatureLevel.LEVEL_4, "A job that reads Avro"),

    /// `SnapshotManifest.featureLevel`, and manifests of format version 2.
    BACKUP_LEVELS(FeatureLevel.LEVEL_4, "This snapshot"),

    /// A `TRUNCATE` that creates no empty partitions in place of many tablets, and `DeleteBackupResults`, for which
    /// the task results of an ended backup or restore stay. A `RestoreTablet` with only its own tablet.
    BOUNDED_COMMANDS(FeatureLevel.LEVEL_4, "This command"),

    /// The rewrite by bucket: `BucketSet`s in descriptors, their commands and `BUCKET_SET` records, `baseVersion` of
    /// manifests, `discardedVersion` of assignments, `rewrittenVersion` in backups, and `LoadSource.REWRITE`.
    BUCKET_SETS(FeatureLevel.LEVEL_4, "A rewrite by bucket"),

    /// Snapshots with only the changed tables of the catalog, and only the changed tablets of a partition.
    CATALOG_DELTAS(FeatureLevel.LEVEL_4, "An incremental catalog"),

    /// `AlterColumns.Rename`, `ifNotExists` and `ifExists` of column changes, and an `AlterColumns.Widen` that drops
    /// `NOT NULL` or changes another type than a string,
    /// with `Column.predecessor`.
    COLUMN_CHANGES(FeatureLevel.LEVEL_4, "This column change"),

    /// `RowRemoval.storedDeletes`, `ReadDeletes`, and the higher limits of a table's deletes.
    DELETE_RANGES(FeatureLevel.LEVEL_4, "A DELETE of this size"),

    /// `LabelChoice` in renames, recoveries and restores, `SUCCESSION` records, and `isExplicit` of restored copies.
    EXPLICIT_TABLE_REPLACEMENT(FeatureLevel.LEVEL_4, "REPLACE LABELS or KEEP LABELS"),

    /// The messages of `ExportRequest`.
    EXPORTS(FeatureLevel.LEVEL_4, "INSERT INTO FILES"),
    /// File loads that write runs: `AddFileSplits`, `SubmitFileLoad.upload`, `FileTask.Attempt`, `AssembleParts`, the
    /// commands and records of such jobs, and the messages with type IDs from 1100 to 1149.
    FILE_LOAD_TASKS(FeatureLevel.LEVEL_4, "This file load"),

    /// The table property of `ColumnOrder`, and the options of jobs that `JobOptions` lists.
    INPUT_CONTRACTS(FeatureLevel.LEVEL_4, "This input option"),

    /// Schemas with `MergeRule.Kind.REPLACE`, their segments, the options that load changes by key, `KeyChange` in
    /// manifests, `KEY_CHANGES` and `SPLITS` records, and the commands and reads of splits.
    KEY_TABLES(FeatureLevel.LEVEL_4, "A PRIMARY KEY or UNIQUE KEY table"),

    /// View definitions, the coverage and the generations of their partitions, deltas in commits, the messages of
    /// the package `view`, scans of some versions or of a `ViewSnapshot`, the plan steps `CachedTopGroups` and
    /// `SelectViewBucket`, and segments of format version 3.
    MATERIALIZED_VIEWS(FeatureLevel.LEVEL_4, "A materialized view"),

    /// The type kinds `JSON`, `ARRAY`, `MAP` and `STRUCT` with `DataType.fields`, in schemas and in plans.
    NESTED_TYPES(FeatureLevel.LEVEL_4, "A JSON, ARRAY, MAP or STRUCT type"),

    /// A node's files `data/N.pack`, and packs in checkpoints and in repairs.
    PACK_FILES(FeatureLevel.LEVEL_4, "A pack file"),

    /// The table property `partition_live_number`.
    PARTITION_LIVE_NUMBER(FeatureLevel.LEVEL_4, "partition_live_number"),

    /// The `plan` and the `page` of a backup's partitions, a repository's `partitions/`, and the tasks that write and
    /// read those.
    PAGED_BACKUPS(FeatureLevel.LEVEL_4, "A backup of this size"),

    /// `PushBatch` and `ExpireHistoryPage`; one version change per log entry, with the records of its partitions in
    /// batches; `isOnePhase` of label records; and `PARTITION_POSITION` records of routine loads.
    PUSH_BATCHES(FeatureLevel.LEVEL_4, "A batch of requests"),

    /// Scans whose fragments have a `PlanNode.Exchange` or a `PlanNode.SelectPartition`.
    PARTITIONED_AGGREGATES(FeatureLevel.LEVEL_4, "An aggregate on several nodes"),

    /// Connections of the traffic class `QUERY`, and the message `ScanRequest.GetBacklog`.
    QUERY_ADMISSION(FeatureLevel.LEVEL_4, "Query admission"),

    /// A `ReserveTransaction` for a batch of a routine load, and `CommitRoutineBatch.begin`.
    ROUTINE_DEFERRED_BEGIN(FeatureLevel.LEVEL_4, "A batch without a logged begin"),

    /// A limit of 1,000 active routine loads in place of 100.
    ROUTINE_LOAD_COUNT(FeatureLevel.LEVEL_4, "More than 100 routine loads"),

    /// New tablets that avoid an almost full node only if it is much fuller than most others.
    RELATIVE_FULLNESS(FeatureLevel.LEVEL_4, "This placement"),
    /// A repository's `drops/`, and `dropCount` in backup jobs, their tasks and their files.
    SNAPSHOT_DROPS(FeatureLevel.LEVEL_4, "DROP SNAPSHOT, or a backup into a repository that has had one,"),

    /// The message `QueryActivityRoutes.ReadActivity`.
    QUERY_STATISTICS(FeatureLevel.LEVEL_4, "The list of recent queries"),

    /// `RemoteRange`s in descriptors, scans and backup tasks, remote files, the messages of the package `tiering` with
    /// their records, and the table property `storage_policy`.
    REMOTE_STORAGE(FeatureLevel.LEVEL_4, "A resource or storage policy"),

    /// Writes that belong to the transaction of a SQL session: `GetClosedTransactions` and `CommitWithDeletes`.
    SQL_TRANSACTIONS(FeatureLevel.LEVEL_4, "A write in a SQL transaction"),

    /// The messages of the packages `standby` with their records, the label log, `LoadSource.STANDBY`, the error code
    /// `READ_ONLY`, and `lastRemovalIndex` of releases.
    STANDBYS(FeatureLevel.LEVEL_4, "A standby"),

    /// Transactions with several table writes: `otherTargets` and `isExtensible` of a begin, `AddTargets`,
    /// `otherWrites` of a commit, the table of `CreatePartitions`, `childRowCount` of counters, the positions of
    /// tables in label records and backups, the `targets` of `StartWrite`, a `BeginTwoPhase` without a table,
    /// `childTableIds` of routine loads, and the table indexes of file loads.
    TABLE_WRITES(FeatureLevel.LEVEL_4, "A transaction over several tables");

    private final int level;
    private final String description;

    /// @param description the subject of the sentence with which [#checkEnabled] refuses a request
    Feature(int level, String description) {
        this.level = level;
        this.description = description;
    }

    public boolean isEnabled(int clusterLevel) {
        return clusterLevel >= level;
    }

    /// Throws `UNSUPPORTED` unless `clusterLevel` has this feature.
    public void checkEnabled(int clusterLevel) {
        checkEnabled(clusterLevel, description);
    }

    /// @param subject names the refused part of a request
    public void checkEnabled(int clusterLevel, String subject) {
        FeatureLevel.checkEnabled(clusterLevel, level, subject);
    }
}
