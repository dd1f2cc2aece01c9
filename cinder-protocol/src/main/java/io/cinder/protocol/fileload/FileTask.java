package io.cinder.protocol.fileload;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.backup.BackupTask;
import io.cinder.protocol.backup.Repository;
import io.cinder.protocol.membership.NodeDescriptor;
import io.cinder.protocol.membership.NodeIncarnation;
import io.cinder.protocol.metadata.TableDefinition;
import io.cinder.protocol.transaction.TabletManifest;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Work that the coordinator leader gives to a node.
public sealed interface FileTask {
    /// Returns whether the task's node knows [CancelFileTask].
    default boolean isCancellable() {
        return this instanceof AssembleParts || (this instanceof LoadSplit split && split.attempt() != null);
    }

    /// Parses, sorts and encodes a split, and stages its segments on this node and on `backupNode`.
    ///
    /// @param submitTime the value of `NOW()` in every split
    /// @param recordOffset where the split's first record starts, or null if the node must guess that
    /// @param attempt if present, the task asks for its tablets with [AssignTablets], and writes runs to them
    /// @param jobTables all targets of the job if it has child tables, and otherwise empty
    @TypeId(1)
    record LoadSplit(
            TransactionId transactionId,
            TableDefinition table,
            FileLoadSpec spec,
            FileSplit split,
            Instant submitTime,
            @Nullable Long recordOffset,
            @Nullable NodeDescriptor backupNode,
            @Nullable Attempt attempt,
            List<TableDefinition> jobTables)
            implements FileTask {
        /// Returns the table and the child tables of the options of `file`, one of which is [#table].
        public List<TableDefinition> listTables(InputFile file) {
            List<Integer> indexes = spec.listTableIndexes(file.optionsIndex());
            return indexes.size() == 1
                    ? List.of(table)
                    : indexes.stream().map(jobTables::get).toList();
        }
    }

    /// @param replacedAttemptId the split's result when the task started, or 0. The task's result is accepted only in
    ///     place of that one, so of concurrent attempts only one counts.
    record Attempt(int splitIndex, long replacedAttemptId) {}

    /// Pulls the staged segments of some tablets of one partition, and merges them into durable pending parts.
    ///
    /// @param revision identifies the choice of one attempt per split; a higher one supersedes it
    @TypeId(2)
    record MergeTablets(
            TransactionId transactionId,
            long revision,
            TableSchema schema,
            long partitionKey,
            List<Bucket> buckets,
            List<StagedSplit> splits)
            implements FileTask {}

    /// Like [MergeTablets], but the node lists the runs and staged segments of each tablet with [ListTabletInputs].
    /// Runs become segments of the part as they are.
    @TypeId(4)
    record AssembleParts(TransactionId transactionId, long revision, TableSchema schema, List<Part> parts)
            implements FileTask {}

    /// @param inputTabletId the tablet under which the inputs are listed
    record Part(long partitionKey, TabletId inputTabletId, Bucket bucket) {}

    /// Copies to or from a repository.
    @TypeId(3)
    record CopyFiles(Repository repository, BackupTask task, long dropCount) implements FileTask {}

    /// @param merged the result of another replica, which is cheaper to copy than the staged segments are to merge
    /// @param bucketCount that of the partition, which may be below the job's; 0 from release 0.1.0
    record Bucket(int index, TabletId tabletId, @Nullable MergedPart merged, int bucketCount) {}

    record MergedPart(NodeIncarnation holder, TabletManifest manifest) {}

    /// @param holders each has all staged segments of the attempt
    /// @param sharedTabletIndexes as in [FileTaskResult.SplitLoaded]
    record StagedSplit(long attemptId, List<NodeIncarnation> holders, List<Integer> sharedTabletIndexes) {
        /// Returns the indexes under which the split may have staged segments for `bucket`.
        public List<Integer> listBucketIndexes(Bucket bucket) {
            return sharedTabletIndexes.isEmpty()
                    ? List.of(bucket.index())
                    : sharedTabletIndexes.stream()
                            .filter(index -> index % bucket.bucketCount() == bucket.index())
                            .toList();
        }
    }
}
