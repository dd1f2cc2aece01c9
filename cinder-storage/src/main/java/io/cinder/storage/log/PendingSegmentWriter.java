package io.cinder.storage.log;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.cinder.core.id.TabletId;
import io.cinder.core.id.TransactionId;
import io.cinder.core.runtime.Futures;
import io.cinder.protocol.membership.Feature;
import io.cinder.protocol.replica.PartId;
import io.cinder.protocol.replica.Prepare;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/// Makes the pending segments of one disk durable. It belongs to the event loop.
///
/// Small segments go to the [SegmentLog], which syncs those of many loads at once, and from which a merge or a copy
/// must later move them. If a request has enough bytes for one tablet, they go to the [PackWriter] instead, and stay
/// where it puts them.
public final class PendingSegmentWriter {
    private final SegmentLog log;
    private final PackWriter packs;

    public PendingSegmentWriter(SegmentLog log, PackWriter packs) {
        this.log = log;
        this.packs = packs;
    }

    /// See [SegmentLog#start] and [PackWriter#start].
    public void start(List<LogRange> unreadRanges, List<LogPosition> packPositions, Consumer<LoggedSegment> onDurable) {
        packs.start(packPositions, onDurable);
        log.start(unreadRanges, onDurable);
    }

    /// Completes when `segments` and the earlier ones of the same transaction are durable.
    public CompletableFuture<Void> writeSegments(
            TransactionId transactionId, List<Prepare.PendingSegment> segments, int featureLevel) {
        if (!Feature.PACK_FILES.isEnabled(featureLevel)) {
            return log.appendSegments(transactionId, segments);
        }
        List<PackWriter.Write> earlierWrites = packs.listRunningWrites(transactionId);
        Map<TabletId, List<Prepare.PendingSegment>> segmentsByTablet = new LinkedHashMap<>();
        for (Prepare.PendingSegment segment : segments) {
            // A loader resends a request that a slow disk is still writing.
            if (!Iterables.any(earlierWrites, write -> write.containsSegment(segment))) {
                segmentsByTablet
                        .computeIfAbsent(segment.tabletId(), _ -> new ArrayList<>(1))
                        .add(segment);
            }
        }
        List<CompletableFuture<Void>> results = new ArrayList<>(Lists.transform(earlierWrites, write -> write.result));
        List<Prepare.PendingSegment> smallSegments = new ArrayList<>();
        segmentsByTablet.forEach((tabletId, tabletSegments) -> {
            var write = new PackWriter.Write(new PartId(transactionId, tabletId), tabletSegments);
            if (packs.tryStartWrite(write)) {
                results.add(write.result);
            } else {
                smallSegments.addAll(tabletSegments);
            }
        });
        results.add(log.appendSegments(transactionId, smallSegments));
        return results.size() == 1 ? results.getFirst() : Futures.allOf(results);
    }
}
