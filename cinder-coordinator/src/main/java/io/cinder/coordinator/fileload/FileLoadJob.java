package io.cinder.coordinator.fileload;

import static java.util.Objects.requireNonNull;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.EntryStamp;
import io.cinder.core.id.PartitionId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.fileload.FileLoadSpec;
import io.cinder.protocol.fileload.FileLoadStatus;
import io.cinder.protocol.fileload.FileSplit;
import io.cinder.protocol.fileload.FileTaskResult.InputError;
import io.cinder.protocol.fileload.FileTaskResult.SplitLoaded;
import io.cinder.protocol.fileload.SubmitFileLoad;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.transaction.LoadCounters;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The replicated state of one running job. Confined to the event loop.
///
/// A task that starts in the middle of a text file cannot know whether it is inside a quoted field, so it guesses
/// where its first record starts. The guess is right if it equals the end of the preceding split, and that split
/// started right. A split that guessed wrong runs again from the known offset, and its rows and errors count for
/// nothing. So most files are read once, and not a second time to find their record boundaries.
final class FileLoadJob {
    /// @param table with the schema of the submission, which all tasks use
    /// @param stagedPartitionIds the hidden partitions that an overwrite fills
    record Definition(
            TransactionId id,
            EntryStamp submission,
            SubmitFileLoad request,
            TableDescriptor table,
            List<PartitionId> stagedPartitionIds) {}

    private final Definition definition;
    private final List<FileSplit> splits;
    private final @Nullable SplitLoaded[] results;
    private long revision;
    private @Nullable StripeSpread spread;

    FileLoadJob(Definition definition) {
        this.definition = definition;
        this.splits = FileSplit.planSplits(
                definition.request().files(), definition.request().spec().splitBytes());
        this.results = new SplitLoaded[splits.size()];
    }

    TransactionId getId() {
        return definition.id();
    }

    Definition getDefinition() {
        return definition;
    }

    FileLoadSpec getSpec() {
        return definition.request().spec();
    }

    List<FileSplit> getSplits() {
        return splits;
    }

    /// Returns the number of results that were ever recorded, which identifies the current set of them.
    long getRevision() {
        return revision;
    }

    @Nullable
    SplitLoaded findResult(int splitIndex) {
        return results[splitIndex];
    }

    Stream<SplitLoaded> streamResults() {
        return IntStream.range(0, results.length).boxed().flatMap(index -> Stream.ofNullable(results[index]));
    }

    void setResult(int splitIndex, long resultRevision, SplitLoaded result) {
        results[splitIndex] = result;
        spread = null;
        revision = Math.max(revision, resultRevision);
    }

    /// Returns where the preceding split of the same file ended, unless that split is itself known to be wrong.
    @Nullable
    Long findRecordOffset(int splitIndex) {
        SplitLoaded previous = findPreviousResult(splitIndex);
        return previous == null || previous.error() != null || contradictsPrevious(splitIndex - 1)
                ? null
                : previous.endOffset();
    }

    /// Returns whether the split has no result, or can now start from a better offset than its result did.
    boolean needsAttempt(int splitIndex) {
        return results[splitIndex] == null || (contradictsPrevious(splitIndex) && findRecordOffset(splitIndex) != null);
    }

    /// Returns whether the results cover every record exactly once.
    boolean isComplete() {
        return IntStream.range(0, results.length)
                .allMatch(index ->
                        isConsistent(index) && requireNonNull(results[index]).error() == null);
    }

    /// Returns why the job must fail, if its input is to blame.
    Optional<String> findInputError() {
        Optional<String> ratioError =
                sumCounters().findFilterRatioError(getSpec().maxFilterRatio());
        if (ratioError.isPresent() && isComplete()) {
            return findFirstRejection().map(rejection -> "%s (%s)".formatted(rejection, ratioError.get()));
        }
        return formatFirstError(SplitLoaded::error);
    }

    Optional<String> findFirstRejection() {
        return formatFirstError(SplitLoaded::firstRejection);
    }

    Set<Long> collectPartitionKeys() {
        return streamResults()
                .flatMap(result -> result.partitionKeys().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /// Returns those partitions of [#collectPartitionKeys] that exist.
    List<PartitionState> findPartitions(TableState table) {
        return collectPartitionKeys().stream()
                .flatMap(key -> table.findPartition(key).stream())
                .toList();
    }

    StripeSpread getSpread() {
        if (spread == null) {
            spread = new StripeSpread(this);
        }
        return spread;
    }

    LoadCounters sumCounters() {
        return streamResults().map(SplitLoaded::counters).reduce(LoadCounters.ZERO, LoadCounters::plus);
    }

    FileLoadStatus.Progress getProgress() {
        long totalBytes = 0;
        long completedBytes = 0;
        int completedCount = 0;
        for (int index = 0; index < results.length; index++) {
            long sizeBytes = splits.get(index).getSizeBytes();
            totalBytes += sizeBytes;
            if (results[index] != null) {
                completedBytes += sizeBytes;
                completedCount++;
            }
        }
        return new FileLoadStatus.Progress(
                definition.request().files().size(),
                totalBytes,
                completedBytes,
                splits.size(),
                completedCount,
                revision - completedCount,
                sumCounters());
    }

    /// Considers only splits whose start is proved by all earlier splits of their file, which also gives their
    /// line.
    private Optional<String> formatFirstError(Function<SplitLoaded, @Nullable InputError> selector) {
        boolean isProved = true;
        long precedingLineCount = 0;
        for (int index = 0; index < results.length; index++) {
            if (splits.get(index).startOffset() == 0) {
                isProved = true;
                precedingLineCount = 0;
            }
            isProved &= isConsistent(index);
            if (isProved) {
                SplitLoaded result = requireNonNull(results[index]);
                InputError error = selector.apply(result);
                if (error != null) {
                    return Optional.of(error.formatMessage(precedingLineCount));
                }
                precedingLineCount += result.lineCount();
            }
        }
        return Optional.empty();
    }

    private boolean isConsistent(int splitIndex) {
        return results[splitIndex] != null && !contradictsPrevious(splitIndex);
    }

    private boolean contradictsPrevious(int splitIndex) {
        SplitLoaded result = results[splitIndex];
        SplitLoaded previous = findPreviousResult(splitIndex);
        return result != null && previous != null && result.startOffset() != previous.endOffset();
    }

    private @Nullable SplitLoaded findPreviousResult(int splitIndex) {
        return splits.get(splitIndex).startOffset() == 0 ? null : results[splitIndex - 1];
    }
}
