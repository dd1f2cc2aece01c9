package io.cinder.load.standby;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.runtime.Cancellable;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.runtime.WorkClass;
import io.cinder.core.runtime.Workers;
import io.cinder.protocol.membership.ClusterIdentity;
import io.cinder.protocol.node.NodeContext;
import io.cinder.protocol.standby.LocateRows;
import io.cinder.storage.replica.ReplicaReader;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.VersionSet;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/// Answers [FetchRows] on a node of a source. It belongs to the event loop.
///
/// Its readers are few and expire, so a standby that fails or misbehaves holds little memory, and no file for long.
final class SourceRowService {
    /// Each holds one page.
    private static final int MAX_READER_COUNT = 32;

    /// Spans the prepare of a page on a standby that applies backpressure.
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    /// Another replica can answer instead of one with a gap.
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(3);

    /// @param page the answer to `pageIndex`, for a repeated request
    private record OpenReader(
            TabletSnapshot snapshot,
            SourceRowReader reader,
            int pageIndex,
            CompletableFuture<FetchRows.Page> page,
            Cancellable expiry) {}

    private final NodeContext node;
    private final ReplicaReader replicas;
    private final Counter sentBytes;
    private final Map<UUID, OpenReader> readers = new HashMap<>();
    private int openingCount;

    SourceRowService(NodeContext node, ReplicaReader replicas, PrometheusRegistry registry) {
        this.node = node;
        this.replicas = replicas;
        sentBytes = Counter.builder()
                .name("cinder_standby_sent_bytes_total")
                .help("Bytes of segments that this node has sent to standbys")
                .withoutExemplars()
                .register(registry);
    }

    CompletableFuture<FetchRows.Page> fetchRows(FetchRows request) {
        UUID readerId = request.readerId();
        if (readerId == null) {
            return openReader(request);
        }
        OpenReader open = readers.get(readerId);
        if (open != null && open.pageIndex() == request.pageIndex()) {
            return open.page();
        }
        if (open == null
                || open.pageIndex() + 1 != request.pageIndex()
                || !open.page().isDone()) {
            throw new CinderException(
                    ErrorCode.TIMEOUT,
                    "The source no longer has the reader of tabletId="
                            + request.rows().tabletId());
        }
        open.expiry().cancel();
        return readPage(readerId, open.snapshot(), open.reader(), request.pageIndex());
    }

    private CompletableFuture<FetchRows.Page> openReader(FetchRows request) {
        ClusterIdentity cluster = request.position().cluster();
        if (!cluster.clusterId().equals(node.coordinator().getPositionTracker().getClusterId())
                || cluster.epoch() != node.clusterEpoch()) {
            throw new CinderException(ErrorCode.IDENTITY_MISMATCH, "This node does not belong to " + cluster);
        }
        if (readers.size() + openingCount >= MAX_READER_COUNT) {
            throw new CinderException(
                    ErrorCode.OVERLOADED,
                    "This node already has readerCount=%d for standbys".formatted(MAX_READER_COUNT));
        }
        LocateRows.Rows rows = request.rows();
        VersionSet versions = VersionSet.fromArray(rows.versionRanges());
        Environment environment = node.environment();
        CompletableFuture<TabletSnapshot> opening = replicas.openSnapshot(
                rows.tabletId(),
                rows.remoteRanges(),
                rows.keyScope() == null ? versions.getMinVersion() : 1,
                versions.getMaxVersion(),
                SNAPSHOT_TIMEOUT);
        openingCount++;
        return opening.whenComplete((_, _) -> openingCount--)
                .thenCompose(snapshot -> readPage(
                        new UUID(
                                environment.random().nextLong(),
                                environment.random().nextLong()),
                        snapshot,
                        new SourceRowReader(request, snapshot),
                        0));
    }

    private CompletableFuture<FetchRows.Page> readPage(
            UUID readerId, TabletSnapshot snapshot, SourceRowReader reader, int pageIndex) {
        Scheduler scheduler = node.environment().scheduler();
        Workers workers = node.environment().workers();
        boolean isBulk = reader.isBulkPage(pageIndex);
        CompletableFuture<FetchRows.Page> page = workers.submit(isBulk ? WorkClass.BULK : WorkClass.COPY, () -> {
            List<FetchRows.Part> parts = reader.readPage();
            if (isBulk) {
                workers.paceBulkTask();
            }
            return new FetchRows.Page(parts, reader.hasMorePages() ? readerId : null);
        });
        readers.put(readerId, new OpenReader(snapshot, reader, pageIndex, page, () -> {}));
        Runnable close = () -> {
            readers.remove(readerId);
            snapshot.close();
        };
        return page.whenComplete((read, failure) -> {
            if (failure != null || read.readerId() == null) {
                close.run();
            } else {
                readers.put(
                        readerId,
                        new OpenReader(snapshot, reader, pageIndex, page, scheduler.schedule(IDLE_TIMEOUT, close)));
            }
            if (failure == null) {
                read.parts().forEach(part -> sentBytes.inc(part.segment().remaining()));
            }
        });
    }
}
