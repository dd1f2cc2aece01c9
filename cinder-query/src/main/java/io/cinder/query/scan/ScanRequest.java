package io.cinder.query.scan;

import static java.util.Objects.requireNonNullElse;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.KeyBucket;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.ViewSnapshot;
import io.cinder.protocol.rpc.Message;
import io.cinder.protocol.rpc.Request;
import io.cinder.protocol.transport.TrafficClass;
import io.cinder.query.operator.StepStatistics;
import io.cinder.query.plan.PlanNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A request for one page of a fragment's result.
public sealed interface ScanRequest extends Message {
    /// A scan closes after this long without a request, so a dead caller pins no files and no memory.
    Duration LEASE_TIME = Duration.ofSeconds(30);

    @Override
    default TrafficClass getTrafficClass() {
        return TrafficClass.QUERY;
    }

    /// @param excludesOwnBucket no row of the tablet's own bucket matches, so only its segments with other buckets are
    /// read
    /// @param versionBounds if not empty, only the rows of these versions are read; see [TabletVersionRanges]
    /// @param viewSnapshot null unless the tablet belongs to a materialized view, whose buffered deltas are read
    ///     too
    /// @param keyBucket the keys to read from a key tablet; null for other tables
    /// @param remoteRanges those of the tablet with any of these versions
    record TabletVersion(
            TabletId tabletId,
            long version,
            boolean excludesOwnBucket,
            long[] versionBounds,
            @Nullable ViewSnapshot viewSnapshot,
            @Nullable KeyBucket keyBucket,
            List<RemoteRange> remoteRanges) {
        public TabletVersion(TabletId tabletId, long version, boolean excludesOwnBucket) {
            this(tabletId, version, excludesOwnBucket, new long[0], null, null, List.of());
        }

        public long getFirstVersion() {
            return versionBounds.length == 0 ? 1 : versionBounds[0];
        }
    }

    /// @param scanId chosen at random by the caller
    /// @param clusterEpoch the epoch of the versions, which a recovered cluster assigns again to other rows
    /// @param timeout the node discards the scan after this
    /// @param maxPageBytes the memory that the caller has reserved for the batches of the response
    /// @param priority null from release 0.3.0
    /// @param isRedirectable whether the node may decline the scan because of its backlog
    @TypeId(450)
    record Start(
            long scanId,
            int clusterEpoch,
            PlanNode fragment,
            List<TabletVersion> tablets,
            Duration timeout,
            int maxPageBytes,
            long queryId,
            @Nullable ScanPriority priority,
            boolean isRedirectable)
            implements ScanRequest, Request<Page> {
        public ScanPriority getPriority() {
            return requireNonNullElse(priority, ScanPriority.DEFAULT);
        }
    }

    /// Needs `Feature.QUERY_ADMISSION`.
    @TypeId(1200)
    record GetBacklog(String user) implements ScanRequest, Request<Backlog> {}

    @TypeId(451)
    record Continue(long scanId, long executionId, int pageIndex, int maxPageBytes)
            implements ScanRequest, Request<Page> {}

    /// Releases a scan before its last page.
    @TypeId(452)
    record Close(long scanId) implements ScanRequest {}

    /// Keeps a scan open while its caller needs no page.
    @TypeId(453)
    record Renew(long scanId) implements ScanRequest {}

    /// @param executionId differs if a duplicate of [Start] ran the scan again, whose pages may hold other rows
    /// @param batches in the form of [BatchCodec]
    /// @param nextBatchBytes the size of the first batch that did not fit, or 0
    /// @param statistics in the last page, those of the fragment's steps in preorder, task after task
    /// @param cpuNanos in the last page, that of the whole scan
    /// @param backlog that of the scan's user; null from release 0.3.0
    /// @param isDeclined whether the node has not started the scan, so that another replica must
    record Page(
            long executionId,
            int pageIndex,
            List<ByteBuffer> batches,
            int nextBatchBytes,
            boolean last,
            List<StepStatistics> statistics,
            long cpuNanos,
            @Nullable Backlog backlog,
            boolean isDeclined) {
        static Page createDeclined(Backlog backlog) {
            return new Page(0, 0, List.of(), 0, false, List.of(), 0, backlog, true);
        }

        public long getSizeBytes() {
            return batches.stream().mapToLong(ByteBuffer::remaining).sum();
        }
    }
}
