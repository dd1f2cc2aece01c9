package io.cinder.server.view;

import com.google.common.collect.Lists;
import io.cinder.core.batch.BatchCodec;
import io.cinder.core.id.TabletId;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.metadata.TabletDescriptor;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.view.DescribeViewCommit;
import io.cinder.protocol.view.RunViewRepair;
import io.cinder.query.view.BackgroundScanner;
import io.cinder.query.view.RepairScans;
import io.cinder.storage.view.DeltaEncoder;
import io.cinder.storage.view.DeltaRecovery;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Computes the delta of one commit and one tablet of a view from the base rows. It belongs to the event loop.
public record ViewDeltaScanner(NodeContext node, BackgroundScanner scanner) implements DeltaRecovery.BaseRows {
    @Override
    public CompletableFuture<ByteBuffer> computeDelta(TabletId tabletId, long position, Duration timeout) {
        return node.coordinator()
                .call(new DescribeViewCommit(tabletId, position, timeout), timeout)
                .thenCompose(commit -> {
                    RunViewRepair request = commit.scan();
                    var scans = new RepairScans(request);
                    TableSchema schema = scans.describeViewTable().getSchema();
                    int bucket = Lists.transform(request.partition().tablets(), TabletDescriptor::id)
                            .indexOf(tabletId);
                    var encoder = new DeltaEncoder();
                    List<ByteBuffer> parts = new ArrayList<>();
                    Function<List<ByteBuffer>, CompletableFuture<Boolean>> addBatches = batches -> submitTask(() -> {
                        for (ByteBuffer batch : batches) {
                            encoder.encodeBatch(schema, BatchCodec.decodeBatch(batch, schema.getColumnTypes()))
                                    .forEach(delta -> parts.add(delta.bytes()));
                        }
                        return true;
                    });
                    return submitTask(() -> scans.findBucketFragment(bucket).orElseThrow())
                            .thenCompose(
                                    fragment -> scanner.runScan(fragment, scans.listTargets(), timeout, addBatches))
                            .thenApply(_ -> DeltaEncoder.concatenateDeltas(parts));
                });
    }

    /// Queries wait for the delta.
    private <T> CompletableFuture<T> submitTask(Callable<T> task) {
        return node.environment().workers().submit(WorkClass.QUERY, task);
    }
}
