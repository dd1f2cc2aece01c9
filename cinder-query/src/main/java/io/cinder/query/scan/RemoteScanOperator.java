package io.cinder.query.scan;

import com.google.common.collect.Iterables;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Futures;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.plan.PlanNode;
import io.cinder.storage.remote.FetchedBytes;
import io.cinder.storage.remote.MissingBytesException;
import io.cinder.storage.replica.TabletSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Like [TabletScanOperator], for a scan with remote files. A row group whose bytes are not cached is *deferred* until
/// they have arrived, and the task goes on to the next ones. So it requests only the chunks that a local scan would
/// read, those of many row groups at once, and holds no thread meanwhile.
final class RemoteScanOperator implements Operator {
    private static final int MAX_DEFERRED_COUNT = 64;

    /// At 30 ms for a request, about what one task can decode.
    private static final long MAX_FETCHED_BYTES = 12 << 20;

    /// A step of the scan, with the bytes that it has requested so far.
    private static final class Step {
        final FetchedBytes bytes = new FetchedBytes();
        long sizeBytes;

        /// Null once they are requested.
        @Nullable
        MissingBytesException missing;

        CompletableFuture<Void> fetch = CompletableFuture.allOf();

        /// Throws if its bytes cannot be fetched.
        boolean isReady() {
            if (missing != null || !fetch.isDone()) {
                return false;
            }
            Futures.awaitResult(fetch);
            return true;
        }
    }

    /// The rows of `rowGroup` from `startRow` on.
    private record Rows(RowGroupQueue.RowGroup rowGroup, int startRow, Step step) {}

    private final PlanNode.TabletScan scan;
    private final RowGroupQueue.Cursor cursor;
    private final ExecutionContext context;
    private final RowGroupReader reader;
    private final MemoryAccount memory;
    private final List<Rows> deferred = new ArrayList<>();

    /// It reads the indexes of files and segments.
    private Step cursorStep = new Step();

    private long cursorProgress;
    private int maxDeferredCount;
    private @Nullable Rows current;
    private @Nullable Operator batches;
    private boolean isCursorExhausted;

    /// @param mayEndEarly whether the fragment may need only its first rows, so that requests must start slowly
    RemoteScanOperator(
            PlanNode.TabletScan scan, RowGroupQueue.Cursor cursor, ExecutionContext context, boolean mayEndEarly) {
        this.scan = scan;
        this.cursor = cursor;
        this.context = context;
        reader = new RowGroupReader(scan, cursor.getTopValueFilter(), cursor.getStoredDeletes(), context);
        memory = context.memory().openChild();
        maxDeferredCount = mayEndEarly ? 1 : MAX_DEFERRED_COUNT;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        while (true) {
            context.checkActive();
            Rows rows = current != null ? current : takeRows();
            if (rows == null) {
                if (isCursorExhausted && cursor.moveToNextDisk()) {
                    isCursorExhausted = false;
                } else if (isCursorExhausted && deferred.isEmpty()) {
                    memory.close();
                    return null;
                } else {
                    cursor.setPendingFetch(awaitAnyFetch());
                }
                context.timeSlice().expire();
                return ColumnBatch.create(scan.getTypes(), 0);
            }
            ColumnBatch batch = readRows(rows);
            if (batch != null && (batch.getRowCount() > 0 || context.timeSlice().isExpired())) {
                return batch;
            }
        }
    }

    /// Returns null if the row group has ended or is deferred.
    private @Nullable ColumnBatch readRows(Rows rows) {
        ColumnBatch batch = null;
        try {
            batch = rows.step().bytes.runStep(() -> {
                batches = batches != null ? batches : reader.openRowGroup(rows.rowGroup(), rows.startRow());
                return batches.readBatch();
            });
            if (batch == null && rows.step().sizeBytes > 0) {
                memory.addBytes(-rows.step().sizeBytes);
                maxDeferredCount = Math.min(2 * maxDeferredCount, MAX_DEFERRED_COUNT);
            }
        } catch (MissingBytesException missing) {
            rows.step().missing = missing;
            // A row group that has fetched bytes already goes first, and so frees its memory soon.
            deferred.add(
                    rows.step().sizeBytes > 0 ? 0 : deferred.size(),
                    new Rows(rows.rowGroup(), reader.getNextRow(), rows.step()));
        } catch (CinderException failure) {
            if (TabletSnapshot.isDamage(failure)) {
                rows.rowGroup().snapshot().reportCorruption(rows.rowGroup().selection());
            }
            throw failure;
        }
        current = batch == null ? null : rows;
        batches = batch == null ? null : batches;
        return batch;
    }

    /// Returns null if no row group can be read now.
    private @Nullable Rows takeRows() {
        boolean hasRoom = startFetches();
        for (int index = 0; index < deferred.size(); index++) {
            if (deferred.get(index).step().isReady()) {
                return deferred.remove(index);
            }
        }
        if (isCursorExhausted || !hasRoom || deferred.size() >= maxDeferredCount || !cursorStep.isReady()) {
            return null;
        }
        try {
            RowGroupQueue.RowGroup rowGroup = cursorStep.bytes.runStep(cursor::takeRowGroup);
            isCursorExhausted = rowGroup == null;
            return rowGroup == null ? null : new Rows(rowGroup, 0, new Step());
        } catch (MissingBytesException missing) {
            if (cursor.getProgress() != cursorProgress) {
                cursorProgress = cursor.getProgress();
                memory.addBytes(-cursorStep.sizeBytes);
                cursorStep = new Step();
            }
            startFetch(cursorStep, missing);
            return null;
        }
    }

    /// Requests missing bytes while the task has memory for them, and returns whether it has requested all.
    private boolean startFetches() {
        boolean hasFetch = Iterables.any(deferred, rows -> rows.step().missing == null);
        for (Rows rows : deferred) {
            MissingBytesException missing = rows.step().missing;
            if (missing != null) {
                if (hasFetch
                        && (memory.getUsedBytes() + missing.getSizeBytes() > MAX_FETCHED_BYTES
                                || !memory.hasSpareBytes())) {
                    return false;
                }
                startFetch(rows.step(), missing);
                hasFetch = true;
            }
        }
        return true;
    }

    private void startFetch(Step step, MissingBytesException missing) {
        memory.addBytes(missing.getSizeBytes());
        step.sizeBytes += missing.getSizeBytes();
        step.missing = null;
        step.fetch = step.bytes.fetchBytes(missing);
    }

    /// A fetch that has ended since [#takeRows] completes the result at once.
    private CompletableFuture<?> awaitAnyFetch() {
        List<CompletableFuture<?>> fetches = new ArrayList<>();
        deferred.stream().map(Rows::step).filter(step -> step.missing == null).forEach(step -> fetches.add(step.fetch));
        if (fetches.isEmpty() || !cursorStep.fetch.isDone()) {
            fetches.add(cursorStep.fetch);
        }
        return CompletableFuture.anyOf(fetches.toArray(CompletableFuture<?>[]::new));
    }
}
