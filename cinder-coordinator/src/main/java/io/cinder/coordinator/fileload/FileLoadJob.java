package io.cinder.coordinator.fileload;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.FileLoadStatus;
import io.cinder.protocol.fileload.FileSplit;
import io.cinder.protocol.fileload.FileTaskResult.SplitLoaded;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.metadata.TableDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The replicated state of one running job. Confined to the event loop.
abstract sealed class FileLoadJob permits RunJob, StagingJob {
    /// @param table with the schema of the submission, which all tasks use
    /// @param stagedPartitionIds the hidden partitions that an overwrite fills
    /// @param otherTables like `table`, for the other targets of the begin; only a [RunJob] has any
    record Definition(
            TransactionId id,
            EntryStamp submission,
            SubmitFileLoad request,
            TableDescriptor table,
            List<PartitionId> stagedPartitionIds,
            List<TableDescriptor> otherTables) {
        List<TableDescriptor> listTables() {
            return Stream.concat(Stream.of(table), otherTables.stream()).toList();
        }
    }

    private final Definition definition;
    private final SplitTracker splits;
    private final Map<TableId, TableDescriptor> tablesById;
    private long revision;

    /// Not replicated: the leader's driver sets it.
    private @Nullable Supplier<FileLoadStatus.Activity> activitySource;

    FileLoadJob(Definition definition, SplitTracker splits) {
        this.definition = definition;
        this.splits = splits;
        this.tablesById = Maps.uniqueIndex(definition.listTables(), TableDescriptor::id);
    }

    abstract int getFileCount();

    abstract FileSplit readSplit(int splitIndex);

    abstract Optional<SplitLoaded> findResult(int splitIndex);

    /// Stores the result of an attempt, within a command.
    abstract void recordResult(int splitIndex, SplitLoaded result);

    /// Deletes the stored splits and results of the ended job, or makes their deletion due.
    abstract void discardRecords();

    final TransactionId getId() {
        return definition.id();
    }

    final Definition getDefinition() {
        return definition;
    }

    final FileLoadSpec getSpec() {
        return definition.request().spec();
    }

    /// Returns that of the first table.
    final TableSchema getSchema() {
        return definition.table().getSchema();
    }

    /// Returns that of the table of `partition`.
    final TableSchema getSchema(PartitionState partition) {
        return requireNonNull(tablesById.get(partition.getTable().getId())).getSchema();
    }

    final boolean hasTable(TableId tableId) {
        return tablesById.containsKey(tableId);
    }

    /// Returns the table that gets the rows of a split.
    final TableDescriptor readTable(int splitIndex) {
        return definition.otherTables().isEmpty()
                ? definition.table()
                : definition.listTables().get(readSplit(splitIndex).getTableIndex());
    }

    final SplitTracker getSplits() {
        return splits;
    }

    /// Returns the number of results that were ever recorded, which identifies the current set of them.
    final long getRevision() {
        return revision;
    }

    final void trackResult(int splitIndex, long resultRevision, SplitLoaded result, @Nullable SplitLoaded replaced) {
        splits.setResult(splitIndex, result, replaced);
        revision = Math.max(revision, resultRevision);
    }

    /// Returns why the job must fail, if its input is to blame.
    final Optional<String> findInputError() {
        Optional<String> ratioError =
                splits.getCounters().findFilterRatioError(getSpec().maxFilterRatio());
        if (ratioError.isPresent() && splits.isComplete()) {
            return findFirstRejection().map(rejection -> "%s (%s)".formatted(rejection, ratioError.get()));
        }
        return splits.formatFirstError(index -> findResult(index).orElseThrow());
    }

    final Optional<String> findFirstRejection() {
        return splits.formatFirstRejection(index -> findResult(index).orElseThrow());
    }

    final FileLoadStatus.Progress getProgress() {
        return splits.createProgress(getFileCount(), revision);
    }

    final void setActivitySource(@Nullable Supplier<FileLoadStatus.Activity> source) {
        activitySource = source;
    }

    final FileLoadStatus.@Nullable Activity findActivity() {
        return activitySource == null ? null : activitySource.get();
    }
}
