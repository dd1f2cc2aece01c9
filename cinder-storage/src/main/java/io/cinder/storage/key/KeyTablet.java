package io.cinder.storage.key;

import io.cinder.core.error.CinderException;
import io.cinder.core.runtime.Scheduler;
import io.cinder.core.schema.KeyBucket;
import io.cinder.core.schema.TableSchema;
import io.cinder.protocol.correction.ReadKeyHistory;
import io.cinder.protocol.membership.Heartbeat;
import io.cinder.protocol.metadata.TransactionSet;
import io.cinder.storage.compaction.IdleDetector;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.ReplicaStore;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.replica.RowsetVerifier;
import io.cinder.storage.segment.SnapshotPositions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// What a node knows of one replica of a key table, beyond its rowsets. It belongs to the event loop, except where a
/// method says otherwise.
final class KeyTablet {
    /// What all key tablets of a node share.
    ///
    /// @param onRevertsChanged runs on the event loop
    record Context(
            Scheduler scheduler,
            int epoch,
            Duration idleDelay,
            KeyMemory memory,
            ReplicaStore replicas,
            RowsetVerifier verifier,
            Consumer<KeyTablet> onRevertsChanged) {}

    /// The outcome of a [ResolutionPass].
    ///
    /// @param summaries of the rowsets without a later version
    record Resolution(
            TabletSegments segments,
            long version,
            TransactionSet reverts,
            KeyBucket bucket,
            List<RowsetSummary> summaries) {}

    private final Context context;
    private final Replica replica;
    private final IdleDetector reads;

    /// Only what no schema change alters is read from it: the hidden columns, the key and the sequence column.
    private final TableSchema schema;

    private List<Rowset> rowsets = List.of();
    private TabletSegments segments = TabletSegments.EMPTY;

    /// The newest known ones. They decide only which facts are derived, so no answer depends on their age.
    private volatile @Nullable TransactionSet reverts;

    private long revertsPosition = -1;
    private ReadKeyHistory.@Nullable Response history;
    private @Nullable Resolution resolution;

    KeyTablet(Context context, Replica replica) {
        this.context = context;
        this.replica = replica;
        schema = context.replicas().getSchema(replica);
        reads = new IdleDetector(context.idleDelay(), context.scheduler().getNanoTime());
    }

    /// Any thread may call this.
    Replica getReplica() {
        return replica;
    }

    TabletSegments getSegments() {
        List<Rowset> current = replica.getRowsets();
        if (!current.equals(rowsets)) {
            rowsets = current;
            segments = segments.replaceRowsets(current, context.memory());
        }
        return segments;
    }

    /// Returns null until a scan or the coordinators have named them.
    @Nullable
    TransactionSet findReverts() {
        return reverts;
    }

    /// Learns of the reverts of a snapshot, and returns an equal set for which segments may have cached results. Any
    /// thread may call this.
    TransactionSet shareReverts(TransactionSet snapshotReverts, long position) {
        TransactionSet known = reverts;
        if (known != null && Arrays.equals(known.bounds(), snapshotReverts.bounds())) {
            return known;
        }
        context.scheduler().execute(() -> updateReverts(snapshotReverts, position));
        return snapshotReverts;
    }

    ReadKeyHistory.@Nullable Response findHistory() {
        return history;
    }

    void updateHistory(ReadKeyHistory.Response response) {
        history = response;
        updateReverts(response.reverts(), SnapshotPositions.computePosition(context.epoch(), response.logIndex()));
    }

    /// Returns the last known one, which a split may have halved since.
    KeyBucket getBucket() {
        return history == null ? KeyBucket.ALL : history.buckets().getOrDefault(replica.getTabletId(), KeyBucket.ALL);
    }

    /// Returns whether the tablet may have been split since its history was read.
    boolean hasOutdatedBucket() {
        return history != null
                && history.schemaVersion()
                        < context.replicas().getSchema(replica).version();
    }

    long getKnownStartVersion() {
        return history == null ? 0 : getStartVersion(history);
    }

    long getStartVersion(ReadKeyHistory.Response response) {
        return response.startVersions().getOrDefault(replica.getTabletId(), 0L);
    }

    @Nullable
    Resolution findResolution() {
        return resolution;
    }

    void setResolution(Resolution result) {
        resolution = result;
        context.replicas()
                .setLiveSize(
                        replica,
                        new Heartbeat.LiveSize(
                                result.summaries().stream()
                                        .mapToLong(RowsetSummary::liveBytes)
                                        .sum(),
                                result.bucket().count()));
    }

    /// Returns whether a pass would derive anything. While a repair replaces resolved versions, it would lose facts.
    boolean needsPass() {
        long version = replica.getContiguousVersion();
        return history != null
                && version > 0
                && (resolution == null
                        || (version >= resolution.version()
                                && (version > resolution.version()
                                        || !resolution.reverts().equals(reverts)
                                        || !resolution.bucket().equals(getBucket())
                                        || !resolution.segments().equals(getSegments()))));
    }

    void recordRead() {
        reads.recordWrite(context.scheduler().getNanoTime());
    }

    /// Returns whether a further read is likely soon.
    boolean isBeingRead() {
        return !reads.isIdle(context.scheduler().getNanoTime());
    }

    /// Any thread may call this. It blocks.
    KeyView createView(List<KeySegment> opened, long version, TransactionSet viewReverts, KeyBucket bucket) {
        return new KeyView(schema, opened, version, viewReverts, context.epoch(), bucket);
    }

    /// Any thread may call this. It blocks.
    ///
    /// @param source holds every version up to the start of the history
    KeyRewrites.History openHistory(TabletSegments source, ReadKeyHistory.Response response) {
        long version = getStartVersion(response);
        List<KeySegment> opened = source.openSegments(version);
        KeyBucket bucket = response.startBuckets().getOrDefault(replica.getTabletId(), KeyBucket.ALL);
        return new KeyRewrites.History(
                createView(opened, version, response.startReverts(), bucket),
                createView(opened, version, response.reverts(), bucket),
                SnapshotPositions.computePosition(context.epoch(), response.startIndex()));
    }

    /// Has the rowsets verified whose index could not be read, and the obsolete ones replaced. Any thread may call
    /// this.
    void reportDamage(TabletSegments source, CinderException failure) {
        context.scheduler().execute(() -> {
            source.listObsoleteRowsets()
                    .forEach(rowset -> context.replicas().maskCorruptRowset(replica, rowset, /* isPermanent= */ true));
            context.verifier().handleReadFailure("resolve", replica, source.listSuspectRowsets(), failure);
        });
    }

    private void updateReverts(TransactionSet newReverts, long position) {
        if (position <= revertsPosition) {
            return;
        }
        revertsPosition = position;
        TransactionSet known = reverts;
        if (known == null || !Arrays.equals(known.bounds(), newReverts.bounds())) {
            reverts = newReverts;
            context.onRevertsChanged().accept(this);
        }
    }
}
