package io.cinder.storage.view;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/// The highest groups of the stored rows of one slice, by each count and sum, with bounds on all others. Immutable.
///
/// A flush adds to the exact totals. Of the other groups, those to which it adds most get bounds of their own, as in
/// the Space-Saving algorithm. So one large row does not raise the common bound, which stays a fraction of the top
/// totals.
///
/// @param repairCount with `flushedPosition`, identifies the rows of the tablet; see [ViewSnapshot]
/// @param groups with exact totals
/// @param boundedGroups further ones, with values that their totals do not exceed
/// @param omittedBounds by word, a value from 0 up that the total of no other group exceeds; null if there is none
record SliceSummary(
        long repairCount, long flushedPosition, Slice groups, Slice boundedGroups, long @Nullable [] omittedBounds) {
    /// If totals follow Zipf's law, the bound starts at a sixth of the last total within a limit of 100.
    static final int KEPT_GROUPS_PER_RESULT = 6;

    static final int MIN_KEPT_COUNT = 100 * KEPT_GROUPS_PER_RESULT;

    private static final int BOUNDED_COUNT = MIN_KEPT_COUNT / 2;

    /// @param bounds see [SliceSummary#omittedBounds], but all 0 if no group is omitted
    private record Highest(Slice groups, long[] bounds) {}

    static SliceSummary ofAllGroups(long repairCount, long flushedPosition, Slice allGroups) {
        return new SliceSummary(repairCount, flushedPosition, allGroups, allGroups.createEmpty(0), null);
    }

    static SliceSummary summarizeGroups(long repairCount, long flushedPosition, Slice allGroups, int keptCount) {
        if (allGroups.getGroupCount() <= keptCount) {
            return ofAllGroups(repairCount, flushedPosition, allGroups);
        }
        Highest kept = selectHighest(allGroups, keptCount);
        return new SliceSummary(repairCount, flushedPosition, kept.groups(), allGroups.createEmpty(0), kept.bounds());
    }

    long getSizeBytes() {
        return groups.getSizeBytes() + boundedGroups.getSizeBytes();
    }

    /// Returns the summary after a flush or a repair with the groups `added`, if any.
    SliceSummary addRows(long newRepairCount, long endPosition, @Nullable Slice added) {
        if (added == null) {
            return new SliceSummary(newRepairCount, endPosition, groups, boundedGroups, omittedBounds);
        }
        if (omittedBounds == null) {
            var merged = new Slice(added);
            forEachSlot(groups, slot -> merged.addGroup(groups, slot));
            return summarizeGroups(newRepairCount, endPosition, merged, MIN_KEPT_COUNT);
        }
        long[] oldBounds = omittedBounds;
        Highest mostAdded = selectHighest(added, 2 * MIN_KEPT_COUNT);
        Slice bounded = added.createEmpty(
                boundedGroups.getGroupCount() + mostAdded.groups().getGroupCount());
        Slice earlierBounded = addToExistingGroups(boundedGroups, added);
        forEachSlot(earlierBounded, slot -> bounded.addGroup(earlierBounded, slot));
        forEachSlot(mostAdded.groups(), slot -> {
            if (!groups.containsKey(mostAdded.groups(), slot) && !boundedGroups.containsKey(mostAdded.groups(), slot)) {
                bounded.addTotals(bounded.addGroup(mostAdded.groups(), slot), oldBounds, 0);
            }
        });
        Highest keptBounded = selectHighest(bounded, BOUNDED_COUNT);
        long[] bounds = new long[oldBounds.length];
        Arrays.setAll(
                bounds,
                word -> Math.max(
                        keptBounded.bounds()[word], oldBounds[word] + mostAdded.bounds()[word]));
        if (Longs.max(bounds) >= DeltaLayout.MAX_WORD) {
            throw DeltaLayout.createOverflow();
        }
        return new SliceSummary(
                newRepairCount, endPosition, addToExistingGroups(groups, added), keptBounded.groups(), bounds);
    }

    /// Returns whether `slices`, which have this summary's hash, are at most one that it can be combined with.
    boolean canCombine(List<Slice> slices) {
        return slices.size() <= 1
                && slices.stream()
                        .allMatch(slice -> !slice.hasUpperLimbs() && Arrays.equals(slice.prefix, groups.prefix));
    }

    private static Slice addToExistingGroups(Slice existing, Slice added) {
        var sums = new Slice(existing);
        forEachSlot(
                sums,
                slot -> sums.addTotals(slot, added.getSlots(), added.findSlot(sums, slot) + Slice.KEY_WORD_COUNT));
        return sums;
    }

    /// Returns the groups with a positive total among the `count` highest of some word.
    private static Highest selectHighest(Slice slice, int count) {
        long[] bounds = new long[slice.layout.wordCount];
        for (int column : slice.layout.sumColumns) {
            int word = slice.layout.getFirstWord(column);
            bounds[word] = Math.max(0, HighestValues.findThreshold(slice, word, count + 1));
        }
        ImmutableIntArray.Builder builder = ImmutableIntArray.builder();
        for (int slot = 0; slot < slice.getSlots().length; slot += slice.stride) {
            boolean isKept = false;
            for (int word = 0; word < bounds.length; word++) {
                isKept |= slice.getTotal(slot, word) > bounds[word];
            }
            if (isKept) {
                builder.add(slot);
            }
        }
        ImmutableIntArray keptSlots = builder.build();
        Slice kept = slice.createEmpty(keptSlots.length());
        keptSlots.forEach(slot -> kept.addGroup(slice, slot));
        return new Highest(kept, bounds);
    }

    private static void forEachSlot(Slice slice, IntConsumer visitor) {
        for (int slot = 0; slot < slice.getSlots().length; slot += slice.stride) {
            if (slice.isOccupied(slot)) {
                visitor.accept(slot);
            }
        }
    }
}
