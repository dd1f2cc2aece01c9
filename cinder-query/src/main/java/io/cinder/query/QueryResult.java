package io.cinder.query;

import io.cinder.core.batch.ColumnBatch;
import io.cinder.core.id.TableId;
import io.cinder.query.memory.MemoryAccount;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The rows of a running query. One thread at a time.
public interface QueryResult extends AutoCloseable {
    List<ResultColumn> getColumns();

    /// Returns the log index of the snapshot, or 0 if the query reads no stored table.
    long getSnapshotIndex();

    /// Returns the materialized views that the plan reads.
    List<TableId> listViewIds();

    /// Returns the usage of this node and of finished scans. Any thread may call this.
    QueryUsage getUsage();

    /// Blocks for the next rows, which are read-only and valid until the next call. Returns null after the last row.
    /// Any call can fail with a `CinderException`.
    @Nullable
    ColumnBatch readBatch();

    /// Returns the work that remains if only replicas have to do it, on at least one tablet. It blocks while it reads
    /// the inputs of joins. Call it before the first read, which is then needed only if this returns nothing.
    Optional<DivisibleResult> divideResult();

    /// Returns an account within the query's limit, for the reader of its rows.
    MemoryAccount openMemoryAccount();

    @Override
    void close();
}
