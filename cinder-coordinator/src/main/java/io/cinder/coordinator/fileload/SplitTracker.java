package io.cinder.coordinator.fileload;

import static java.util.Objects.requireNonNull;

import io.cinder.protocol.fileload.FileLoadStatus;
import io.cinder.protocol.fileload.FileSplit;
import io.cinder.protocol.fileload.FileTaskResult.InputError;
import io.cinder.protocol.fileload.FileTaskResult.SplitLoaded;
import io.cinder.protocol.transaction.LoadCounters;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Which splits of a job need an attempt, and the totals of the others. Its work per result does not depend on the
/// number of splits. Confined to the event loop.
///
/// A task that starts in the middle of a text file cannot know whether it is inside a quoted field, so it guesses
/// where its first record starts. The guess is right if it equals the end of the preceding split, and that split
/// started right. A split that guessed wrong runs again from the known offset, and its rows and errors count for
/// nothing. So most files are read once, and not a second time to find their record boundaries.
final class SplitTracker {
    static final long NO_ATTEMPT_ID = 0;

    /// The fields of a result that other splits depend on.
    private static final class SplitState {
        final long sizeBytes;
        boolean hasResult;
        long attemptId = NO_ATTEMPT_ID;
        long startOffset;
        long endOffset;
        long lineCount;

        SplitState(long sizeBytes) {
            this.sizeBytes = sizeBytes;
        }
    }

    private final List<SplitState> splits = new ArrayList<>();

    /// The splits that start in the middle of a file.
    private final BitSet continuations = new BitSet();

    /// The splits without a result, or with one that does not start where the preceding result ends.
    private final BitSet inconsistent = new BitSet();

    private final BitSet pending = new BitSet();
    private final BitSet errors = new BitSet();
    private final BitSet rejections = new BitSet();
    private LoadCounters counters = LoadCounters.ZERO;
    private long totalBytes;
    private long completedBytes;
    private int completedCount;

    void addSplit(FileSplit split) {
        int index = splits.size();
        splits.add(new SplitState(split.getSizeBytes()));
        totalBytes += splits.getLast().sizeBytes;
        continuations.set(index, split.startOffset() != 0);
        inconsistent.set(index);
        pending.set(index);
    }

    int getSplitCount() {
        return splits.size();
    }

    long getSizeBytes(int splitIndex) {
        return splits.get(splitIndex).sizeBytes;
    }

    long getAttemptId(int splitIndex) {
        return splits.get(splitIndex).attemptId;
    }

    LoadCounters getCounters() {
        return counters;
    }

    void setResult(int splitIndex, SplitLoaded result, @Nullable SplitLoaded replaced) {
        SplitState split = splits.get(splitIndex);
        if (replaced == null) {
            completedCount++;
            completedBytes += split.sizeBytes;
        } else {
            counters = counters.minus(replaced.counters());
        }
        counters = counters.plus(result.counters());
        split.hasResult = true;
        split.attemptId = result.attemptId();
        split.startOffset = result.startOffset();
        split.endOffset = result.endOffset();
        split.lineCount = result.lineCount();
        errors.set(splitIndex, result.error() != null);
        rejections.set(splitIndex, result.firstRejection() != null);
        // Whether a split needs an attempt depends on the two before it.
        for (int index = splitIndex; index < Math.min(splitIndex + 3, splits.size()); index++) {
            boolean hasResult = splits.get(index).hasResult;
            inconsistent.set(index, !hasResult || contradictsPrevious(index));
            pending.set(index, !hasResult || (contradictsPrevious(index) && findRecordOffset(index) != null));
        }
    }

    /// Returns where the preceding split of the same file ended, unless that split is itself known to be wrong.
    @Nullable
    Long findRecordOffset(int splitIndex) {
        return !hasPreviousResult(splitIndex) || errors.get(splitIndex - 1) || contradictsPrevious(splitIndex - 1)
                ? null
                : splits.get(splitIndex - 1).endOffset;
    }

    /// Returns whether the split has no result, or can now start from a better offset than its result did.
    boolean needsAttempt(int splitIndex) {
        return pending.get(splitIndex);
    }

    /// Returns the splits that need an attempt, in their order.
    IntStream streamPendingIndexes() {
        return pending.stream();
    }

    /// Returns whether the results cover every record exactly once.
    boolean isComplete() {
        return inconsistent.isEmpty() && errors.isEmpty();
    }

    Optional<String> formatFirstError(IntFunction<SplitLoaded> getResult) {
        return formatFirstProved(
                errors, index -> requireNonNull(getResult.apply(index).error()));
    }

    Optional<String> formatFirstRejection(IntFunction<SplitLoaded> getResult) {
        return formatFirstProved(
                rejections, index -> requireNonNull(getResult.apply(index).firstRejection()));
    }

    /// @param resultCount the results that were ever recorded
    FileLoadStatus.Progress createProgress(int fileCount, long resultCount) {
        return new FileLoadStatus.Progress(
                fileCount,
                totalBytes,
                completedBytes,
                splits.size(),
                completedCount,
                resultCount - completedCount,
                counters);
    }

    /// Considers only splits whose start is proved by all earlier splits of their file, which also gives their line.
    private Optional<String> formatFirstProved(BitSet candidates, IntFunction<InputError> getError) {
        int index = candidates.nextSetBit(0);
        while (index >= 0) {
            int fileStartIndex = continuations.previousClearBit(index);
            if (inconsistent.get(fileStartIndex, index + 1).isEmpty()) {
                long precedingLineCount = splits.subList(fileStartIndex, index).stream()
                        .mapToLong(split -> split.lineCount)
                        .sum();
                return Optional.of(getError.apply(index).formatMessage(precedingLineCount));
            }
            index = candidates.nextSetBit(continuations.nextClearBit(index + 1));
        }
        return Optional.empty();
    }

    private boolean contradictsPrevious(int splitIndex) {
        SplitState split = splits.get(splitIndex);
        return split.hasResult
                && hasPreviousResult(splitIndex)
                && split.startOffset != splits.get(splitIndex - 1).endOffset;
    }

    private boolean hasPreviousResult(int splitIndex) {
        return continuations.get(splitIndex) && splits.get(splitIndex - 1).hasResult;
    }
}
