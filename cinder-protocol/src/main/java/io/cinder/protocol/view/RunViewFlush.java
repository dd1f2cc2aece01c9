package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.metadata.PartitionDescriptor;
import io.cinder.protocol.metadata.TableDescriptor;
import io.cinder.protocol.rpc.Request;
import java.time.Duration;

/// The leader's request to run and commit a flush. A duplicate is harmless, because only one can commit.
@TypeId(1555)
public record RunViewFlush(ViewFlush flush, TableDescriptor view, PartitionDescriptor partition, Duration timeout)
        implements Request<RunViewFlush.Response> {

    /// @param isLost no replica of some tablet has its deltas, and nothing was committed
    public record Response(boolean isLost) {}
}
