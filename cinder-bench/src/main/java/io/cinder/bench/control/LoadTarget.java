package io.cinder.bench.control;

import io.cinder.core.id.DatabaseId;
import io.cinder.core.id.Fingerprint;
import io.cinder.core.id.Label;
import io.cinder.core.id.TableId;
import io.cinder.core.id.TransactionId;
import io.cinder.protocol.transaction.CommitTransaction;
import io.cinder.protocol.transaction.LoadCounters;
import io.cinder.protocol.transaction.TabletManifest;
import java.util.List;
import java.util.SplittableRandom;

/// The partition of a table that receives the loads, and the versions of the metadata in which it was read.
record LoadTarget(
        DatabaseId databaseId,
        TableId tableId,
        List<TabletManifest> manifests,
        List<CommitTransaction.Acknowledgement> acknowledgements,
        long logIndex,
        long catalogVersion,
        long nodesVersion) {
    static final int SCHEMA_VERSION = 1;
    private static final int SOURCE_COUNT = 4_600;

    /// Many sources write at once, so consecutive labels are far apart in the store's order.
    static Label createLabel(long number) {
        return new Label("store-" + number % SOURCE_COUNT + "-batch-" + number);
    }

    LoadTarget withoutTablets() {
        return new LoadTarget(databaseId, tableId, List.of(), List.of(), logIndex, catalogVersion, nodesVersion);
    }

    CommitTransaction createCommit(TransactionId transactionId, Label label) {
        // Real fingerprints are hashes, which the label store cannot compress.
        var random = new SplittableRandom(transactionId.value());
        return new CommitTransaction(
                transactionId,
                tableId,
                label,
                SCHEMA_VERSION,
                new Fingerprint(1, random.nextLong(), random.nextLong()),
                new LoadCounters(manifests.size(), 0, 0, manifests.size()),
                manifests,
                acknowledgements);
    }
}
