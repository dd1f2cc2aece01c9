package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Request;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/// The leader's request to run and commit a flush. A duplicate is harmless, because each tablet commits only one.
///
/// @param baseRows describes the scan of the generation's base rows; null if the node flushes its own buffers
/// @param isUrgent whether it replaces another attempt, and so must not yield to queries
@TypeId(1555)
public record RunViewFlush(
        ViewFlush flush,
        TableDescriptor view,
        PartitionDescriptor partition,
        Duration timeout,
        @Nullable RunViewRepair baseRows,
        boolean isUrgent)
        implements Request<RunViewFlush.Response> {
    /// @param lostBuckets those whose deltas the node lacks; it has flushed the others
    public record Response(BitSet lostBuckets) {}
}
