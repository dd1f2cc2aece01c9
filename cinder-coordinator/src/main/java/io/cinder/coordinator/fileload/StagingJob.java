package io.cinder.coordinator.fileload;

import io.cinder.coordinator.catalog.PartitionState;
import io.cinder.coordinator.catalog.TableState;
import io.cinder.coordinator.machine.StoredMap;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.fileload.FileSplit;
import io.cinder.protocol.fileload.FileTaskResult.SplitLoaded;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A job that was submitted before [Feature#FILE_LOAD_TASKS]. Its submission lists its files, and its tasks stage all
/// rows as staged segments.
final class StagingJob extends FileLoadJob {
    record StoredSplit(TransactionId jobId, int splitIndex, long revision, SplitLoaded result) {}

    private final StoredMap<StoredSplit> storedSplits;
    private final List<FileSplit> splits;
    private final @Nullable SplitLoaded[] results;
    private @Nullable StripeSpread spread;

    StagingJob(Definition definition, StoredMap<StoredSplit> storedSplits) {
        super(definition, new SplitTracker());
        this.storedSplits = storedSplits;
        splits =
                FileSplit.planSplits(definition.request().files(), getSpec().splitBytes(), /* keepsFileOrder= */ false);
        splits.forEach(getSplits()::addSplit);
        results = new SplitLoaded[splits.size()];
    }

    @Override
    int getFileCount() {
        return getDefinition().request().files().size();
    }

    @Override
    FileSplit readSplit(int splitIndex) {
        return splits.get(splitIndex);
    }

    @Override
    Optional<SplitLoaded> findResult(int splitIndex) {
        return Optional.ofNullable(results[splitIndex]);
    }

    @Override
    void recordResult(int splitIndex, SplitLoaded result) {
        var stored = new StoredSplit(getId(), splitIndex, getRevision() + 1, result);
        storedSplits.putValue(createKey(splitIndex), stored);
        loadResult(stored);
    }

    @Override
    void discardRecords() {
        for (int splitIndex = 0; splitIndex < splits.size(); splitIndex++) {
            storedSplits.deleteValue(createKey(splitIndex));
        }
    }

    void loadResult(StoredSplit stored) {
        trackResult(stored.splitIndex(), stored.revision(), stored.result(), results[stored.splitIndex()]);
        results[stored.splitIndex()] = stored.result();
        spread = null;
    }

    Stream<SplitLoaded> streamResults() {
        return IntStream.range(0, results.length).boxed().flatMap(index -> findResult(index).stream());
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

    private byte[] createKey(int splitIndex) {
        return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(getId().value())
                .putInt(splitIndex)
                .array();
    }
}
