package io.cinder.storage.purge;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.correction.ReadPurgeScope;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.key.KeyTablets;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.RowsetVerifier;
import io.cinder.storage.segment.DeleteVector;
import io.cinder.storage.segment.MergePlanner;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentEraser;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.SnapshotPositions;
import io.cinder.storage.store.SegmentStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Replaces the segments that hold removed rows or dropped columns, one rowset at a time. It belongs to the event
/// loop.
public record ReplicaEraser(
        MemoryPool memoryPool,
        SegmentStore segments,
        ReplicaStore replicas,
        RowsetVerifier verifier,
        RemovedRowFinder finder,
        KeyTablets keyTablets) {
    /// Returns whether any of the replica's current rowsets has such values.
    ///
    /// @param beforeErasure runs before each rowset is replaced
    /// @param checkActive runs in workers, and throws `TIMEOUT` to end the erasure
    CompletableFuture<Boolean> eraseRows(
            Replica replica, ReadPurgeScope.Scope tableScope, Runnable beforeErasure, Runnable checkActive) {
        ReadPurgeScope.Scope scope = tableScope.restrictToTablet(replica.getTabletId());
        return finder.resolveRemovals(replica.getTabletId(), scope.removals())
                .thenCompose(check -> replaceRowsets(replica, scope, check, beforeErasure, checkActive));
    }

    private CompletableFuture<Boolean> replaceRowsets(
            Replica replica,
            ReadPurgeScope.Scope scope,
            RemovedRowFinder.SegmentCheck check,
            Runnable beforeErasure,
            Runnable checkActive) {
        CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
        if (replica.isRemoved()) {
            return result;
        }
        if (replicas.isKeyTablet(replica)) {
            return keyTablets.purgeRows(replica, beforeErasure, checkActive);
        }
        TableSchema schema = replicas.getSchema(replica);

        if (scope.removals().isEmpty()
                && schema.version() == 0
                && !Iterables.any(replica.getRowsets(), Rowset::isPack)) {
            return result;
        }
        // A rowset that is merged meanwhile is still checked, because the merged one has its rows.
        FileLease lease = FileLease.of(replica.getRowsets().stream()
                .flatMap(rowset -> rowset.getSegments().stream())
                .toList());
        for (Rowset rowset : replica.getRowsets()) {
            result = result.thenCompose(
                    hasErased -> replaceRowset(replica, schema, rowset, scope, check, beforeErasure, checkActive)
                            .thenApply(isReplaced -> hasErased || isReplaced));
        }
        return result.whenComplete((_, _) -> lease.close());
    }

    private CompletableFuture<Boolean> replaceRowset(
            Replica replica,
            TableSchema schema,
            Rowset rowset,
            ReadPurgeScope.Scope scope,
            RemovedRowFinder.SegmentCheck check,
            Runnable beforeErasure,
            Runnable checkActive) {
        SegmentFileWriter writer = segments.getDisk(rowset).createWriter();
        return segments.readEntries(
                        WorkClass.BACKGROUND,
                        List.of(rowset),
                        () -> rewriteSegments(schema, rowset, scope, check, writer, checkActive))
                .thenApply(rewritten -> {
                    boolean isReplaced = !rewritten.equals(rowset.getSegments());
                    if (isReplaced) {
                        beforeErasure.run();
                        replicas.installRowset(replica, new Rowset(rowset.getVersions(), null, rewritten));
                    }
                    return isReplaced;
                })
                .whenComplete((_, failure) -> {
                    writer.close();
                    if (failure != null && CinderException.from(failure).getCode() != ErrorCode.TIMEOUT) {
                        verifier.handleReadFailure("purge", replica, List.of(rowset), CinderException.from(failure));
                    }
                });
    }

    /// Runs in a worker.
    private List<StoredSegment> rewriteSegments(
            TableSchema schema,
            Rowset rowset,
            ReadPurgeScope.Scope scope,
            RemovedRowFinder.SegmentCheck check,
            SegmentFileWriter writer,
            Runnable checkActive)
            throws IOException {
        List<Segment> inputs = Lists.transform(rowset.openSegments(), SegmentSelection::segment);
        // The segments of a rowset either all have a version table, or none has.
        boolean hasLoadSegments = rowset.getLoadTransactionId() != null || rowset.isPack();
        // A pack may also hold an aborted copy of a load, which no removal names.
        boolean rewritesAll = rowset.hasHiddenPage(scope.closedTransactions()::contains)
                || (hasLoadSegments
                        && inputs.stream()
                                .anyMatch(input -> input.hasDroppedColumn(schema)
                                        || !check.findRemovedRows(input, checkActive)
                                                .isEmpty()));
        if (hasLoadSegments && !rewritesAll) {
            return rowset.getSegments();
        }
        long minSnapshot = SnapshotPositions.computePosition(scope.epoch(), scope.minSnapshotIndex());
        List<StoredSegment> outputs = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            Segment input = inputs.get(index);
            Map<Integer, DeleteVector> removedRows = check.findRemovedRows(input, checkActive);
            // No removal names the rows that a new epoch has discarded, but a resent load may have the same values.
            boolean hasHiddenRows = scope.epoch() > 0
                    && input.readVersions().stream()
                            .anyMatch(entry -> entry.rowCount() > 0
                                    && !rowset.getVersions().contains(entry.version())
                                    && scope.closedTransactions().contains(entry.transactionId()));
            if (rewritesAll || hasHiddenRows || !removedRows.isEmpty() || input.hasDroppedColumn(schema)) {
                try (MemoryReservation memory = memoryPool.openReservation("a purge")) {
                    memory.forceAddBytes(MergePlanner.INPUT_COPY_COUNT * MergePlanner.sumRowGroupBytes(List.of(input)));
                    new SegmentEraser(schema, input)
                            .writeSegment(
                                    rowset.getVersions(),
                                    rowGroup -> removedRows.getOrDefault(rowGroup, DeleteVector.EMPTY),
                                    minSnapshot,
                                    writer);
                }
                outputs.add(writer.finishSegment());
            } else {
                outputs.add(rowset.getSegments().get(index));
            }
        }
        writer.syncSegments();
        return outputs;
    }
}
