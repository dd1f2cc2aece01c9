package io.cinder.storage.compaction;

import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.MergePlanner;
import io.cinder.storage.segment.SegmentSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;

/// Chooses the rowsets to merge, so that each row is rewritten as few times as a limit on the segment count allows.
///
/// Nothing is merged until the count exceeds its limit. The smallest segments are then merged, up to the point where
/// adding the next would lower the *effective fan-in*: the exponential of the entropy of the input sizes. It is `n` for
/// `n` equal inputs and near 1 if one input dominates, so size tiers form without fixed boundaries.
///
/// Small and large segments have separate limits, because only small ones make a scan or a checkpoint slow.
final class CompactionPolicy {
    enum SizeClass {
        SMALL,
        LARGE,
        FINAL
    }

    private final CompactionConfig config;

    CompactionPolicy(CompactionConfig config) {
        this.config = config;
    }

    int countSegments(Collection<Rowset> rowsets, SizeClass sizeClass) {
        int segmentCount = 0;
        for (Rowset rowset : rowsets) {
            segmentCount += getSizeClass(rowset) == sizeClass ? rowset.getSegmentCount() : 0;
        }
        return segmentCount;
    }

    /// Returns the inputs of the next merge, or nothing if none is due.
    ///
    /// @param unavailable the rowsets that cannot be inputs, as those of running merges
    List<Rowset> selectInputs(List<Rowset> rowsets, Set<Rowset> unavailable, int smallCountLimit, int largeCountLimit) {
        List<Rowset> inputs = selectInputs(rowsets, unavailable, SizeClass.SMALL, smallCountLimit);
        return inputs.isEmpty() ? selectInputs(rowsets, unavailable, SizeClass.LARGE, largeCountLimit) : inputs;
    }

    /// Returns whether an idle replica with `rowsets` needs no merge.
    boolean isSettled(List<Rowset> rowsets) {
        return countSegments(rowsets, SizeClass.SMALL) <= config.idleSegmentCount()
                && countSegments(rowsets, SizeClass.LARGE) <= config.largeSegmentCount();
    }

    /// @param segmentCountLimit for the available rowsets, a quarter less, so that a second merge is not a narrow one
    private List<Rowset> selectInputs(
            List<Rowset> rowsets, Set<Rowset> unavailable, SizeClass sizeClass, int segmentCountLimit) {
        // A merge takes only a few of the large segments, so the inputs of running ones must not start further ones.
        int mergingCount = sizeClass == SizeClass.LARGE ? countSegments(unavailable, sizeClass) : 0;
        if (countSegments(rowsets, sizeClass) - mergingCount <= segmentCountLimit) {
            return List.of();
        }
        List<Rowset> candidates = new ArrayList<>(rowsets);
        candidates.removeIf(rowset -> getSizeClass(rowset) != sizeClass || unavailable.contains(rowset));
        int minFanIn = Math.max(2, segmentCountLimit / 4);
        if (countSegments(candidates, sizeClass) < Math.max(minFanIn, segmentCountLimit - minFanIn)) {
            return List.of();
        }
        List<Rowset> sorted = sortBySegmentSize(candidates);
        return List.copyOf(sorted.subList(0, chooseInputCount(sorted, minFanIn)));
    }

    /// Sorts packed keys, because all callers of `List.sort` share its compiled code, which each new comparator
    /// invalidates.
    private static List<Rowset> sortBySegmentSize(List<Rowset> rowsets) {
        long[] keys = new long[rowsets.size()];
        Arrays.setAll(keys, index -> getMeanSegmentBytes(rowsets.get(index)) * keys.length + index);
        Arrays.sort(keys);
        List<Rowset> sorted = new ArrayList<>(keys.length);
        for (long key : keys) {
            sorted.add(rowsets.get((int) (key % keys.length)));
        }
        return sorted;
    }

    /// Splits the segments of one compaction into merges within the limits on fan-in, size and memory.
    List<List<SegmentSelection>> partitionInputs(
            List<SegmentSelection> segments, ToLongFunction<SegmentSelection> inputSizer, long maxMemoryBytes) {
        int fanIn = Math.ceilDiv(segments.size(), Math.ceilDiv(segments.size(), config.maxFanIn()));
        List<List<SegmentSelection>> merges = new ArrayList<>();
        long mergeBytes = 0;
        for (SegmentSelection segment : segments) {
            if (merges.isEmpty() || merges.getLast().size() == fanIn || mergeBytes >= config.maxMergeBytes()) {
                merges.add(new ArrayList<>());
                mergeBytes = 0;
            }
            merges.getLast().add(segment);
            mergeBytes += segment.segment().getSizeBytes();
        }
        return merges.stream()
                .flatMap(inputs -> MergePlanner.partitionInputs(inputs, inputSizer, maxMemoryBytes).stream())
                .toList();
    }

    /// Returns the first local maximum of the effective fan-in that reaches `minFanIn`, or else the global maximum.
    private int chooseInputCount(List<Rowset> candidates, int minFanIn) {
        double minEntropy = StrictMath.log(minFanIn);
        double bestEntropy = -1;
        int bestCount = 0;
        long totalBytes = 0;
        int segmentCount = 0;
        double weightedLogSizeSum = 0;
        for (int index = 0; index < candidates.size(); index++) {
            Rowset rowset = candidates.get(index);
            totalBytes += rowset.getSizeBytes();
            segmentCount += rowset.getSegmentCount();
            if (bestCount > 0 && (segmentCount > config.maxFanIn() || totalBytes > config.maxMergeBytes())) {
                break;
            }
            weightedLogSizeSum += rowset.getSizeBytes() * StrictMath.log((double) getMeanSegmentBytes(rowset));
            double entropy = StrictMath.log((double) totalBytes) - weightedLogSizeSum / totalBytes;
            if (segmentCount > 1 && entropy > bestEntropy) {
                bestEntropy = entropy;
                bestCount = index + 1;
            } else if (bestEntropy >= minEntropy) {
                break;
            }
        }
        return bestCount;
    }

    private SizeClass getSizeClass(Rowset rowset) {
        long sizeBytes = getMeanSegmentBytes(rowset);
        if (sizeBytes >= config.maxMergeBytes() / 4 || rowset.isUnmergeable()) {
            return SizeClass.FINAL;
        }
        return sizeBytes >= config.largeSegmentBytes() ? SizeClass.LARGE : SizeClass.SMALL;
    }

    private static long getMeanSegmentBytes(Rowset rowset) {
        return rowset.getSizeBytes() / rowset.getSegmentCount();
    }
}
