package io.cinder.coordinator.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.cinder.coordinator.catalog.BucketSetState;
import io.cinder.coordinator.catalog.CatalogState;
import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.catalog.TabletDirectory;
import io.cinder.core.id.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/// Finds the partitions with versions to rewrite that have stopped growing. Confined to the event loop.
///
/// Late rows never stop, and partition keys have no time zone. So a partition is *finished* when it has grown by less
/// than a thousandth during the delay, whatever its key. A wrong verdict costs little, because each row is still
/// rewritten only once.
final class FinishedPartitions {
    private static final int MAX_GROWTH_DIVISOR = 1_000;

    /// A partition is found at most this share of the delay late.
    private static final int SCANS_PER_DELAY = 4;

    /// The row count with which a partition has not grown significantly since `logTimeMillis`.
    private record Observation(long rowCount, long logTimeMillis) {}

    private final CatalogState catalog;
    private final long delayMillis;
    private Map<PartitionId, Observation> previousObservations = new HashMap<>();
    private Map<PartitionId, Observation> observations = new HashMap<>();
    private Iterator<PartitionState> unscanned = Collections.emptyIterator();
    private long nextScanMillis;

    FinishedPartitions(CatalogState catalog, Duration delay) {
        this.catalog = catalog;
        this.delayMillis = delay.toMillis();
    }

    /// Continues the scan of all partitions by a bounded step. It returns a partition at most once per delay.
    List<PartitionState> scanPartitions(long logTimeMillis) {
        if (!unscanned.hasNext() && logTimeMillis >= nextScanMillis) {
            nextScanMillis = logTimeMillis + delayMillis / SCANS_PER_DELAY;
            previousObservations = observations;
            observations = new HashMap<>();
            unscanned = Iterables.concat(
                            Iterables.transform(catalog.streamTables().toList(), TableState::copyPartitions))
                    .iterator();
        }
        List<PartitionState> finished = new ArrayList<>();
        for (int count = 0; count < TabletDirectory.MAX_TABLETS_PER_TASK && unscanned.hasNext(); count++) {
            PartitionState partition = unscanned.next();
            count += partition.getBucketSets().size();
            if (hasVersionsToRewrite(partition) && observePartition(partition, logTimeMillis)) {
                finished.add(partition);
            }
        }
        return finished;
    }

    private static boolean hasVersionsToRewrite(PartitionState partition) {
        return !partition.hasRemoteRanges()
                && partition.getVersionSum()
                        > partition.getBucketSets().stream()
                                .mapToLong(BucketSetState::getVersion)
                                .sum();
    }

    private boolean observePartition(PartitionState partition, long logTimeMillis) {
        Observation previous = previousObservations.get(partition.getId());
        long rowCount = partition.getRowCount();
        boolean hasGrown = previous == null || rowCount - previous.rowCount() > rowCount / MAX_GROWTH_DIVISOR;
        boolean isFinished =
                !hasGrown && logTimeMillis - requireNonNull(previous).logTimeMillis() >= delayMillis;
        observations.put(
                partition.getId(),
                hasGrown || isFinished ? new Observation(rowCount, logTimeMillis) : requireNonNull(previous));
        return isFinished;
    }
}
