package io.cinder.storage.key;

import com.google.common.collect.Lists;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.WorkClass;
import io.cinder.storage.file.FileLease;
import io.cinder.storage.file.SegmentFileWriter;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.RowsetVerifier;
import io.cinder.storage.segment.VersionSet;
import io.cinder.storage.store.StorageDisk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Runs one of the [KeyRewrites] in a worker, and installs its result. It belongs to the event loop.
final class RowsetReplacer {
    private final ReplicaStore replicas;
    private final RowsetVerifier verifier;
    private final KeyRowsetWriter.Resources resources;
    private long writtenRowCount;

    interface Rewrite {
        /// Returns false if the inputs stay.
        ///
        /// @param tabletLease keeps the other rowsets of the tablet readable, and may be closed early
        boolean writeRows(FileLease tabletLease, KeyRowsetWriter output) throws IOException;
    }

    RowsetReplacer(ReplicaStore replicas, RowsetVerifier verifier, KeyRowsetWriter.Resources resources) {
        this.replicas = replicas;
        this.verifier = verifier;
        this.resources = resources;
    }

    long getWrittenRowCount() {
        return writtenRowCount;
    }

    /// Returns whether it has replaced `inputs`, which must be live or leased.
    CompletableFuture<Boolean> replaceRowsets(
            KeyTablet tablet, List<Rowset> inputs, WorkClass workClass, Rewrite rewrite, Runnable beforeInstall) {
        Replica replica = tablet.getReplica();
        TabletSegments segments = tablet.getSegments();
        StorageDisk disk = replica.selectDisk();
        SegmentFileWriter writer = disk.createWriter();
        var output = new KeyRowsetWriter(resources, replicas.getSchema(replica), writer, disk.getIndex());
        VersionSet versions = VersionSet.unionOf(Lists.transform(inputs, Rowset::getVersions));
        FileLease tabletLease = replica.leaseRowsets();
        // The result may keep segments of the inputs, so this lasts until it is installed.
        FileLease inputLease = FileLease.of(
                inputs.stream().flatMap(rowset -> rowset.getSegments().stream()).toList());
        return disk.submitTask(
                        workClass,
                        () -> rewrite.writeRows(tabletLease, output)
                                ? Optional.of(output.finishRowset(versions))
                                : Optional.<Rowset>empty())
                .thenApply(result -> {
                    result.ifPresent(rowset -> {
                        beforeInstall.run();
                        writtenRowCount += output.getWrittenRowCount();
                        replicas.installRowset(replica, rowset);
                    });
                    return result.isPresent();
                })
                .whenComplete((_, thrown) -> {
                    writer.close();
                    tabletLease.close();
                    inputLease.close();
                    if (thrown != null && CinderException.from(thrown).getCode() != ErrorCode.TIMEOUT) {
                        verifier.handleReadFailure("compact", replica, inputs, CinderException.from(thrown));
                        tablet.reportDamage(segments, CinderException.from(thrown));
                    }
                });
    }
}
