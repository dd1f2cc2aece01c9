package io.cinder.query.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.cinder.core.batch.BatchCodec;
import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.runtime.Workers;
import io.cinder.query.memory.MemoryAccount;
import io.cinder.query.operator.CachedTopGroupsOperator;
import io.cinder.query.operator.EncodedBatches;
import io.cinder.query.operator.ExecutionContext;
import io.cinder.query.operator.Operator;
import io.cinder.query.operator.OperatorFactory;
import io.cinder.query.operator.StepProfile;
import io.cinder.query.operator.StepStatistics;
import io.cinder.query.operator.TimeSlice;
import io.cinder.query.operator.ViewRowsOperator;
import io.cinder.query.plan.PlanNode;
import io.cinder.storage.view.BufferSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Runs a fragment over the row groups that it takes from a scan's queue. One thread at a time.
final class ScanTask {
    private final RowGroupQueue rowGroups;
    private final @Nullable RemoteRows remoteRows;
    private final LongSupplier nanoClock;
    private final MemoryAccount memory;
    private final StepProfile profile;
    private final TimeSlice timeSlice;
    private final Supplier<Operator> operator;
    private final PlanNode fragment;
    private Iterator<BatchCodec.Part> parts = Collections.emptyIterator();
    private RowGroupQueue.Cursor cursor;
    private boolean isFinished;

    ScanTask(
            PlanNode fragment,
            RowGroupQueue rowGroups,
            @Nullable RemoteRows remoteRows,
            ExecutionContext context,
            LongSupplier nanoClock) {
        this.fragment = fragment;
        this.remoteRows = remoteRows;
        this.rowGroups = rowGroups;
        this.nanoClock = nanoClock;
        cursor = rowGroups.openCursor();
        memory = context.memory();
        profile = context.profile();
        timeSlice = context.timeSlice();
        operator = Suppliers.memoize(() -> createOperator(fragment, context));
    }

    /// Returns the workers for its next time slice.
    Workers getWorkers() {
        return cursor.getWorkers();
    }

    /// Returns the fetch of remote bytes for which its next time slice must wait, or null.
    @Nullable
    CompletableFuture<?> takePendingFetch() {
        return cursor.takePendingFetch();
    }

    boolean isFinished() {
        return isFinished;
    }

    /// Returns batches of at least `pageBytes` in total, unless the task or its time slice ends, and charges them to
    /// the scan. Blocks.
    List<ByteBuffer> readBatches(int pageBytes, BooleanSupplier isPreempted) {
        List<ByteBuffer> batches = new ArrayList<>();
        timeSlice.restart(isPreempted);
        for (long sizeBytes = 0; !isFinished && sizeBytes < pageBytes; ) {
            if (parts.hasNext()) {
                batches.add(EncodedBatches.encodePart(parts.next(), memory));
                sizeBytes += batches.getLast().remaining();
            } else {
                ColumnBatch batch = operator.get().readBatch();
                isFinished = batch == null;
                parts = batch == null ? Collections.emptyIterator() : BatchCodec.splitBatch(batch, pageBytes);
                if (timeSlice.isExpired()) {
                    break;
                }
            }
        }
        return batches;
    }

    List<StepStatistics> listStatistics() {
        return profile.listStatistics();
    }

    private Operator createOperator(PlanNode plan, ExecutionContext context) {
        return new OperatorFactory(context, nanoClock, this::openSource, tasks -> tasks.forEach(Runnable::run))
                .createOperator(plan);
    }

    private Operator openSource(PlanNode source, ExecutionContext context) {
        if (source instanceof PlanNode.Exchange) {
            return requireNonNull(remoteRows).openOperator(context);
        }
        if (!(source instanceof PlanNode.CachedTopGroups top)) {
            var scan = (PlanNode.TabletScan) source;
            if (rowGroups.hasRemoteFiles()) {
                boolean mayEndEarly = cursor.getTopValueFilter() != null
                        || fragment.listSteps().stream().anyMatch(PlanNode.Limit.class::isInstance);
                return new RemoteScanOperator(scan, cursor, context, mayEndEarly);
            }
            var stored = new TabletScanOperator(scan, cursor, context);
            Queue<BufferSnapshot> buffers = rowGroups.getViewBuffers();
            return buffers.isEmpty()
                    ? stored
                    : Operator.concatenateOperators(
                            List.of(ViewRowsOperator.readBuffers(scan, buffers, context), stored));
        }
        return CachedTopGroupsOperator.readTablets(
                top, () -> rowGroups.takeWholeTablet().map(this::describeViewTablet), nanoClock, context);
    }

    private CachedTopGroupsOperator.Tablet describeViewTablet(OpenTablet tablet) {
        return new CachedTopGroupsOperator.Tablet(
                requireNonNull(tablet.buffer()), tablet.request().version() > 0, (scan, context) -> {
                    cursor = rowGroups.selectStoredRows(tablet, scan).openCursor();
                    return new TabletScanOperator(scan, cursor, context);
                });
    }
}
