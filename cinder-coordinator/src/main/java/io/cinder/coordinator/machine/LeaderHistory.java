package io.cinder.coordinator.machine;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.coordinator.VerifyLogPosition;
import io.cinder.protocol.membership.ClusterIdentity;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Records which leadership appended each range of the log, so that a [CommittedPosition] can be checked after its
/// entry is discarded. Confined to the event loop.
public final class LeaderHistory {
    /// Under 1 MB of heap, and a year of hourly elections.
    static final int MAX_LEADERSHIP_COUNT = 10_000;

    /// Covers the entries after `startIndex`, through the `startIndex` of the next leadership.
    private record Leadership(long startIndex, long nonce) {}

    private final StateStore store;
    private final StoredMap<Leadership> storedLeaderships;
    private final NavigableMap<Long, Long> noncesByStartIndex = new TreeMap<>();

    LeaderHistory(StateStore store) {
        this.store = store;
        this.storedLeaderships = store.openMap(RecordType.LEADERSHIP, Leadership.class);
        storedLeaderships.forEachValue(stored -> noncesByStartIndex.put(stored.startIndex(), stored.nonce()));
    }

    /// Returns the position of the last applied entry, or null before feature level 2.
    public @Nullable CommittedPosition getNewestPosition() {
        return noncesByStartIndex.isEmpty()
                ? null
                : new CommittedPosition(
                        store.findClusterIdentity().orElseThrow(), getNewestNonce(), store.getLogIndex());
    }

    void recordEntry(CommandBatch batch) {
        if (batch.leaderNonce() == CommandBatch.NO_NONCE || batch.leaderNonce() == getNewestNonce()) {
            return;
        }
        noncesByStartIndex.put(batch.leaderStartIndex(), batch.leaderNonce());
        storedLeaderships.putValue(
                batch.leaderStartIndex(), new Leadership(batch.leaderStartIndex(), batch.leaderNonce()));
        if (noncesByStartIndex.size() > MAX_LEADERSHIP_COUNT) {
            storedLeaderships.deleteValue(noncesByStartIndex.pollFirstEntry().getKey());
        }
    }

    VerifyLogPosition.Response verifyPosition(VerifyLogPosition request) {
        ClusterIdentity cluster = store.findClusterIdentity().orElse(null);
        CommittedPosition seen = request.seen();
        if (cluster == null || !cluster.clusterId().equals(seen.cluster().clusterId())) {
            throw new CinderException(
                    ErrorCode.IDENTITY_MISMATCH,
                    "The node's data directory belongs to clusterId=%s, but the coordinators have another cluster"
                            .formatted(seen.cluster().clusterId()));
        }
        if (seen.cluster().epoch() >= cluster.epoch() && !containsPosition(seen)) {
            throw new CinderException(
                    ErrorCode.IDENTITY_MISMATCH,
                    ("The coordinators lack the committed entry at logIndex=%d, so they run on old data directories. "
                                    + "Restore the newest ones, or run 'cinder coordinator recover --accept-data-loss'")
                            .formatted(seen.logIndex()));
        }
        return new VerifyLogPosition.Response(getNewestPosition());
    }

    private boolean containsPosition(CommittedPosition position) {
        Map.Entry<Long, Long> leadership = noncesByStartIndex.lowerEntry(position.logIndex());
        if (leadership == null) {
            // A node that was stopped for longer than the history reaches must still be able to start.
            return noncesByStartIndex.size() == MAX_LEADERSHIP_COUNT;
        }
        return leadership.getValue() == position.leaderNonce() && position.logIndex() <= store.getLogIndex();
    }

    private long getNewestNonce() {
        return noncesByStartIndex.isEmpty()
                ? CommandBatch.NO_NONCE
                : noncesByStartIndex.lastEntry().getValue();
    }
}
