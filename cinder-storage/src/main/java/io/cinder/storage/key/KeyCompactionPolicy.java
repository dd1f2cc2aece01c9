package io.cinder.storage.key;

import io.cinder.storage.compaction.CompactionConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/// Chooses the rowsets of a key tablet to merge. Each active segment costs a lookup a filter test, and each dead row
/// costs a scan as much as a live one. In the order of their priority, it merges:
///
/// 1. The loads, once they have 16 segments.
/// 2. Neighbors of similar numbers of live rows, five or more at once, or fewer if they nearly reach the size limit.
/// 3. A rowset with incomplete rows alone, unless it is a load that waits for further ones.
/// 4. The rowset with the largest share of dead rows alone, while they are over 15% of the tablet's.
///
/// No result exceeds `maxMergeBytes` with its history, because repair copies a rowset as a whole.
final class KeyCompactionPolicy {
    /// A tablet gains versions for as long as it exists, and a merge holds about 150 bytes for each that has rows.
    /// This is half a million of them.
    static final int MAX_VERSION_TABLE_BYTES = 2 << 20;

    private static final double MAX_DEAD_ROW_FRACTION = 0.15;

    /// A merge of fewer rows costs about as much as its fixed work.
    private static final long SMALL_ROW_COUNT = 2_048;

    /// Scanning this many takes well below a millisecond.
    private static final long NEGLIGIBLE_ROW_COUNT = 65_536;

    private final CompactionConfig config;
    private final int loadSegmentCount;
    private final int minFanIn;

    /// The state of a tablet for one decision.
    ///
    /// @param rowsets by their first version
    /// @param isAvailable false for the rowsets that cannot be inputs, as those of running merges
    /// @param isUrgent whether the number of rowsets delays loads soon
    /// @param limitBytes of the active segments of the inputs
    /// @param startVersion that of the history, whose erasure waits for the incomplete rows up to it
    record Situation(
            List<RowsetSummary> rowsets,
            Predicate<RowsetSummary> isAvailable,
            boolean isIdle,
            boolean isUrgent,
            long limitBytes,
            long startVersion) {}

    KeyCompactionPolicy(CompactionConfig config) {
        this.config = config;
        loadSegmentCount = Math.max(2, config.activeSegmentCount() / 4);
        minFanIn = Math.max(2, config.activeSegmentCount() / 12);
    }

    /// Returns the number of load segments from which a merge is due.
    int getLoadSegmentCount() {
        return loadSegmentCount;
    }

    /// Returns the inputs of the next merge, or nothing if none is due.
    List<RowsetSummary> selectInputs(Situation situation) {
        List<List<RowsetSummary>> runs = listAvailableRuns(situation);
        List<RowsetSummary> inputs = selectLoads(runs, situation);
        if (inputs.isEmpty()) {
            inputs = selectNeighbors(runs, situation);
        }
        if (inputs.isEmpty()) {
            inputs = selectIncomplete(runs, situation);
        }
        return inputs.isEmpty() ? selectMostlyDead(runs, situation) : inputs;
    }

    private static List<RowsetSummary> selectIncomplete(List<List<RowsetSummary>> runs, Situation situation) {
        return runs.stream()
                .flatMap(List::stream)
                .filter(rowset -> rowset.isIncomplete()
                        && (!rowset.isLoad()
                                || situation.isIdle()
                                || rowset.activeRowCount() >= NEGLIGIBLE_ROW_COUNT
                                || rowset.getRowset().getVersions().getMinVersion() <= situation.startVersion()))
                .limit(1)
                .toList();
    }

    private static List<List<RowsetSummary>> listAvailableRuns(Situation situation) {
        List<List<RowsetSummary>> runs = new ArrayList<>();
        List<RowsetSummary> rowsets = situation.rowsets();
        int start = 0;
        for (int index = 0; index <= rowsets.size(); index++) {
            if (index == rowsets.size()
                    || !situation.isAvailable().test(rowsets.get(index))
                    || rowsets.get(index).activeBytes() >= situation.limitBytes()) {
                runs.add(rowsets.subList(start, index));
                start = index + 1;
            }
        }
        return runs;
    }

    private List<RowsetSummary> selectLoads(List<List<RowsetSummary>> runs, Situation situation) {
        int minSegmentCount = situation.isIdle() ? 2 : loadSegmentCount;
        for (List<RowsetSummary> run : runs) {
            for (int start = 0; start < run.size(); start++) {
                RowsetSummary first = run.get(start);
                // A large load or a restore needs several merges.
                if (first.activeSegmentCount() >= loadSegmentCount + 1 && hasSmallSegments(first)) {
                    return List.of(first);
                }
                var inputs = new Inputs(situation);
                int end = start;
                while (end < run.size() && run.get(end).isLoad() && inputs.tryAdd(run.get(end))) {
                    end++;
                }
                if (inputs.segmentCount >= minSegmentCount) {
                    return run.subList(start, end);
                }
                start = Math.max(start, end - 1);
            }
        }
        return List.of();
    }

    private boolean hasSmallSegments(RowsetSummary rowset) {
        return rowset.activeBytes() / rowset.activeSegmentCount() < config.maxMergeBytes() / 4;
    }

    /// Returns the neighbors with the highest *effective fan-in*: their live rows, divided by those of the largest.
    private List<RowsetSummary> selectNeighbors(List<List<RowsetSummary>> runs, Situation situation) {
        List<RowsetSummary> best = List.of();
        double bestFanIn = 0;
        for (List<RowsetSummary> run : runs) {
            int runEnd = run.size();
            // The newest loads wait for further ones.
            while (!situation.isIdle()
                    && !situation.isUrgent()
                    && runEnd > 0
                    && run.get(runEnd - 1).isLoad()) {
                runEnd--;
            }
            for (int start = 0; start < runEnd; start++) {
                var inputs = new Inputs(situation);
                for (int end = start; end < runEnd && inputs.tryAdd(run.get(end)); end++) {
                    double fanIn = (double) inputs.totalWeight / inputs.maxWeight;
                    boolean isDue = fanIn >= minFanIn - 0.5
                            || (fanIn >= 1.5 && inputs.sizeBytes > config.maxMergeBytes() / 2)
                            || situation.isUrgent()
                            || (situation.isIdle() && inputs.totalWeight <= NEGLIGIBLE_ROW_COUNT);
                    if (end > start && isDue && fanIn > bestFanIn) {
                        best = run.subList(start, end + 1);
                        bestFanIn = fanIn;
                    }
                }
            }
        }
        return best;
    }

    private static List<RowsetSummary> selectMostlyDead(List<List<RowsetSummary>> runs, Situation situation) {
        List<RowsetSummary> candidates = runs.stream().flatMap(List::stream).toList();
        long deadRowCount =
                candidates.stream().mapToLong(RowsetSummary::deadRowCount).sum();
        long rowCount = situation.rowsets().stream()
                .mapToLong(RowsetSummary::activeRowCount)
                .sum();
        if (deadRowCount <= MAX_DEAD_ROW_FRACTION * rowCount
                || (!situation.isIdle() && deadRowCount < NEGLIGIBLE_ROW_COUNT)) {
            return List.of();
        }
        return candidates.stream()
                .max(Comparator.comparingDouble(
                        rowset -> (double) rowset.deadRowCount() / (rowset.activeRowCount() + rowCount / 16 + 1)))
                .stream()
                .toList();
    }

    /// Neighbors within the limits of one merge.
    private final class Inputs {
        private final long limitBytes;
        private int segmentCount;
        private long activeBytes;
        private long sizeBytes;
        private long versionTableBytes;
        private long totalWeight;
        private long maxWeight;

        Inputs(Situation situation) {
            limitBytes = situation.limitBytes();
        }

        boolean tryAdd(RowsetSummary rowset) {
            if (segmentCount + rowset.activeSegmentCount() > config.maxFanIn()
                    || versionTableBytes + rowset.versionTableBytes() > MAX_VERSION_TABLE_BYTES
                    || activeBytes + rowset.activeBytes() >= limitBytes
                    || sizeBytes + rowset.getRowset().getSizeBytes() > config.maxMergeBytes()) {
                return false;
            }
            segmentCount += rowset.activeSegmentCount();
            activeBytes += rowset.activeBytes();
            versionTableBytes += rowset.versionTableBytes();
            sizeBytes += rowset.getRowset().getSizeBytes();
            long weight = Math.max(SMALL_ROW_COUNT, rowset.getLiveRowCount());
            totalWeight += weight;
            maxWeight = Math.max(maxWeight, weight);
            return true;
        }
    }
}
