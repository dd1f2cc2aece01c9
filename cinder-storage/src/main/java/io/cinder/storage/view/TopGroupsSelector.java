package io.cinder.storage.view;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// Finds the groups with the highest totals in a summary of stored rows and the slices of later generations. One thread
/// uses it, once.
///
/// It computes the exact totals of the summary's highest groups, which gives a threshold. Any other group could reach
/// that only with a large total in some generation, so one sequential pass over each finds the remaining candidates.
final class TopGroupsSelector {
    private final SliceSummary summary;
    private final List<Slice> generations;
    private final int word;
    private final int limit;
    private final HighestValues highest;
    private final Slice candidates;

    /// No group that is no candidate has a higher total in the stored rows.
    private long storedBound;

    private boolean hasSkippedGroups;

    /// The highest total that a candidate could have which the summary omits.
    private long maxUnknownTotal = Long.MIN_VALUE;

    TopGroupsSelector(SliceSummary summary, List<Slice> generations, int word, int limit) {
        this.summary = summary;
        this.generations = generations;
        this.word = word;
        this.limit = limit;
        highest = new HighestValues(limit);
        candidates = createSlice(4 * limit);
    }

    /// Returns groups with exact totals, among them all that no `limit` others exceed; or null if the summary
    /// omits too much for that. Only a positive total excludes others, because 0 can stand for NULL or for a group
    /// without rows.
    @Nullable
    Slice selectGroups() {
        Slice stored = summary.groups();
        long[] omittedBounds = summary.omittedBounds();
        storedBound = omittedBounds == null ? 0 : omittedBounds[word];
        long minStoredTotal = HighestValues.findThreshold(stored, word, limit) / 2;
        addStoredCandidates(stored, minStoredTotal);
        addStoredCandidates(summary.boundedGroups(), minStoredTotal);
        generations.forEach(this::addBufferedCandidates);
        long threshold = highest.getLowest();
        if (threshold > storedBound && threshold > maxUnknownTotal) {
            Slice result = createSlice(limit);
            copyGroups(candidates, threshold, result);
            return result;
        }
        if (omittedBounds != null) {
            return null;
        }
        if (!hasSkippedGroups) {
            return candidates;
        }
        var all = new Slice(stored);
        generations.forEach(slice -> copyGroups(slice, Long.MIN_VALUE, all));
        long exactThreshold = HighestValues.findThreshold(all, word, limit);
        Slice result = createSlice(limit);
        copyGroups(all, exactThreshold > 0 ? exactThreshold : Long.MIN_VALUE, result);
        return result;
    }

    private void addStoredCandidates(Slice stored, long minTotal) {
        for (int slot = 0; slot < stored.getSlots().length; slot += stored.stride) {
            if (!stored.isOccupied(slot)) {
                continue;
            }
            if (stored.getTotal(slot, word) >= minTotal) {
                addCandidate(stored, slot);
            } else {
                storedBound = Math.max(storedBound, stored.getTotal(slot, word));
                hasSkippedGroups = true;
            }
        }
    }

    private void addBufferedCandidates(Slice slice) {
        long[] slots = slice.getSlots();
        int stride = slice.stride;
        long minTotal = computeMinBufferedTotal();
        for (int index = Slice.KEY_WORD_COUNT + word; index < slots.length; index += stride) {
            if (slots[index] >= minTotal) {
                int slot = index - Slice.KEY_WORD_COUNT - word;
                if (slice.isOccupied(slot)) {
                    addCandidate(slice, slot);
                    minTotal = computeMinBufferedTotal();
                }
            }
        }
        hasSkippedGroups |= minTotal > Long.MIN_VALUE;
    }

    /// A group with less in each generation stays below the threshold, which only rises.
    private long computeMinBufferedTotal() {
        long threshold = highest.getLowest();
        return threshold > storedBound ? Math.ceilDiv(threshold - storedBound, generations.size()) : Long.MIN_VALUE;
    }

    private void addCandidate(Slice source, int sourceSlot) {
        if (candidates.containsKey(source, sourceSlot)) {
            return;
        }
        Slice stored = summary.groups();
        int storedSlot = stored.findSlot(source, sourceSlot);
        long[] omittedBounds = summary.omittedBounds();
        if (omittedBounds != null && !stored.isOccupied(storedSlot)) {
            Slice bounded = summary.boundedGroups();
            int boundedSlot = bounded.findSlot(source, sourceSlot);
            long maxTotal = bounded.isOccupied(boundedSlot) ? bounded.getTotal(boundedSlot, word) : omittedBounds[word];
            for (Slice slice : generations) {
                maxTotal += slice.getTotal(slice.findSlot(source, sourceSlot), word);
            }
            maxUnknownTotal = Math.max(maxUnknownTotal, maxTotal);
            return;
        }
        int slot = stored.isOccupied(storedSlot) ? candidates.addGroup(stored, storedSlot) : -1;
        for (Slice slice : generations) {
            int bufferedSlot = slice.findSlot(source, sourceSlot);
            if (slice.isOccupied(bufferedSlot)) {
                slot = candidates.addGroup(slice, bufferedSlot);
            }
        }
        highest.addValue(candidates.getTotal(slot, word));
    }

    private void copyGroups(Slice source, long minTotal, Slice target) {
        for (int slot = 0; slot < source.getSlots().length; slot += source.stride) {
            if (source.isOccupied(slot) && source.getTotal(slot, word) >= minTotal) {
                target.addGroup(source, slot);
            }
        }
    }

    private Slice createSlice(int expectedGroupCount) {
        return summary.groups().createEmpty(expectedGroupCount);
    }
}
