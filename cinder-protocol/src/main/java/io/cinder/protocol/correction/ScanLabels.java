package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.transaction.TransactionRecord;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Reads a page of the closed transactions whose labels start with `labelPrefix`, in label order.
///
/// @param after the last record of the previous page
@TypeId(105)
public record ScanLabels(
        DatabaseId databaseId, String labelPrefix, @Nullable TransactionRecord after)
        implements LinearizableRead<ScanLabels.Response> {
    /// @param records empty after the last page
    /// @param expiredThrough loads up to this time may have no record; null if all have one
    public record Response(
            List<TransactionRecord> records, @Nullable Instant expiredThrough) {}
}
