package io.cinder.storage.view;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The highest groups of the stored rows of one slice, by each count and sum, with a bound on all others. Immutable.
///
/// @param repairCount with `flushedPosition`, identifies the rows of the tablet; see [ViewSnapshot]
/// @param groups with exact totals
/// @param omittedBounds by word, a value from 0 up that no omitted group's total exceeds; null if none is omitted
record SliceSummary(long repairCount, long flushedPosition, Slice groups, long @Nullable [] omittedBounds) {
    /// If totals follow Zipf's law, the bound starts at a sixth of the last total within a limit of 100.
    static final int KEPT_GROUPS_PER_RESULT = 6;

    static final int MIN_KEPT_COUNT = 100 * KEPT_GROUPS_PER_RESULT;

    /// @param allGroups the summary does not share it
    static SliceSummary summarizeGroups(long repairCount, long flushedPosition, Slice allGroups, int keptCount) {
        DeltaLayout layout = allGroups.layout;
        if (allGroups.getGroupCount() <= keptCount) {
            return new SliceSummary(repairCount, flushedPosition, new Slice(allGroups), null);
        }
        long[] bounds = new long[layout.wordCount];
        for (int column : layout.sumColumns) {
            int word = layout.getFirstWord(column);
            bounds[word] = Math.max(0, HighestValues.findThreshold(allGroups, word, keptCount + 1));
        }
        ImmutableIntArray.Builder builder = ImmutableIntArray.builder();
        for (int slot = 0; slot < allGroups.getSlots().length; slot += allGroups.stride) {
            boolean isKept = false;
            for (int word = 0; word < bounds.length; word++) {
                isKept |= allGroups.getTotal(slot, word) > bounds[word];
            }
            if (isKept) {
                builder.add(slot);
            }
        }
        ImmutableIntArray keptSlots = builder.build();
        var kept = new Slice(layout, allGroups.hash, allGroups.prefix, keptSlots.length());
        keptSlots.forEach(slot -> kept.addGroup(allGroups, slot));
        return new SliceSummary(repairCount, flushedPosition, kept, bounds);
    }

    /// Returns the summary after the flush of a generation with the groups `added`, if any. The most that it adds
    /// to an omitted group raises the bounds.
    SliceSummary addGeneration(long endPosition, @Nullable Slice added) {
        if (added == null) {
            return new SliceSummary(repairCount, endPosition, groups, omittedBounds);
        }
        var merged = new Slice(groups);
        long[] maxAdded = new long[groups.layout.wordCount];
        for (int slot = 0; slot < added.getSlots().length; slot += added.stride) {
            if (!added.isOccupied(slot)) {
                continue;
            }
            if (omittedBounds == null || groups.isOccupied(groups.findSlot(added, slot))) {
                merged.addGroup(added, slot);
            } else {
                for (int word = 0; word < maxAdded.length; word++) {
                    maxAdded[word] = Math.max(maxAdded[word], added.getTotal(slot, word));
                }
            }
        }
        if (omittedBounds == null) {
            return summarizeGroups(repairCount, endPosition, merged, MIN_KEPT_COUNT);
        }
        for (int word = 0; word < maxAdded.length; word++) {
            maxAdded[word] = Math.min(DeltaLayout.MAX_WORD << 3, maxAdded[word] + omittedBounds[word]);
        }
        return new SliceSummary(repairCount, endPosition, merged, maxAdded);
    }

    /// Returns whether `slices`, which have this summary's hash, are at most one that it can be combined with.
    boolean canCombine(List<Slice> slices) {
        return slices.size() <= 1
                && slices.stream()
                        .allMatch(slice -> !slice.hasUpperLimbs() && Arrays.equals(slice.prefix, groups.prefix));
    }
}
