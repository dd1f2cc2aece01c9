package io.cinder.query.engine;

import static com.google.common.base.Preconditions.checkState;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.query.QueryResult;
import io.cinder.query.ResultColumn;
import io.cinder.query.operator.Operator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The result of a query, whose operators start at the first read.
final class RunningQuery implements QueryResult {
    private final List<ResultColumn> columns;
    private final long snapshotIndex;
    private final Supplier<Operator> createRoot;
    private final Runnable releaseResources;
    private @Nullable Operator root;
    private boolean isClosed;

    RunningQuery(
            List<ResultColumn> columns, long snapshotIndex, Supplier<Operator> createRoot, Runnable releaseResources) {
        this.columns = columns;
        this.snapshotIndex = snapshotIndex;
        this.createRoot = createRoot;
        this.releaseResources = releaseResources;
    }

    @Override
    public List<ResultColumn> getColumns() {
        return columns;
    }

    @Override
    public long getSnapshotIndex() {
        return snapshotIndex;
    }

    @Override
    public @Nullable ColumnBatch readBatch() {
        checkState(!isClosed, "The result is closed");
        if (root == null) {
            root = createRoot.get();
        }
        ColumnBatch batch;
        do {
            batch = root.readBatch();
        } while (batch != null && batch.getRowCount() == 0);
        return batch;
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            releaseResources.run();
        }
    }
}
