package io.cinder.coordinator.transaction;

import io.cinder.core.id.TransactionId;
import io.cinder.protocol.transaction.TabletManifest;
import io.cinder.protocol.transaction.ViewDeltas;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Keeps materialized views consistent with each commit. Every new version of a tablet must pass through it.
@FunctionalInterface
public interface ViewMaintenance {
    /// Runs within a commit, before the versions of `manifests` are assigned.
    void recordCommit(TransactionId transactionId, List<TabletManifest> manifests, @Nullable ViewDeltas deltas);
}
