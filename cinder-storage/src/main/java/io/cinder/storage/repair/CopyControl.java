package io.cinder.storage.repair;

import io.cinder.protocol.replica.RepairPriority;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/// Lets the owner of a [SegmentCopier] pace, watch and cancel it. The defaults do none of that.
public interface CopyControl {
    CopyControl UNLIMITED = new CopyControl() {};

    default @Nullable RepairPriority getPriority() {
        return null;
    }

    /// Returns a future that completes when the copy may request more, or fails to cancel it.
    default CompletableFuture<Void> chargeBytes(long byteCount, Duration sourceDelay) {
        return CompletableFuture.completedFuture(null);
    }

    /// Is called when the copy starts to wait for `response`.
    default void watchResponse(Future<?> response) {}
}
