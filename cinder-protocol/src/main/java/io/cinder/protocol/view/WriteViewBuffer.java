package io.cinder.protocol.view;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.List;

/// Asks a replica to prepare its tablet's part of a flush on all replicas. One transaction asks only one per tablet.
@TypeId(1557)
public record WriteViewBuffer(RunViewFlush run, TransactionId transactionId, TabletId tabletId)
        implements Request<WriteViewBuffer.Response> {

    /// @param manifests at most one
    /// @param acknowledgements of `manifests`
    public record Response(List<TabletManifest> manifests, List<CommitTransaction.Acknowledgement> acknowledgements) {}
}
