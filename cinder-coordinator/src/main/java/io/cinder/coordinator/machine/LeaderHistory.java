package io.cinder.coordinator.machine;

import io.cinder.coordinator.consensus.GroupRecovery;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.protocol.coordinator.CommittedPosition;
import io.cinder.protocol.coordinator.VerifyLogPosition;
import io.cinder.protocol.membership.ClusterIdentity;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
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

    /// Like [#getNewestPosition], with the `epochNonce`. Replicated records omit that, as release 0.2.0 does.
    public @Nullable CommittedPosition getPositionForNodes() {
        CommittedPosition newest = getNewestPosition();
        return newest == null
                ? null
                : new CommittedPosition(
                        newest.cluster(),
                        newest.leaderNonce(),
                        newest.logIndex(),
                        findEpochNonce(store.getEpoch()).orElse(CommandBatch.NO_NONCE));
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
        int seenEpoch = seen.cluster().epoch();
        if (seen.epochNonce() != CommandBatch.NO_NONCE
                && findEpochNonce(seenEpoch).orElse(seen.epochNonce()) != seen.epochNonce()) {
            throw new CinderException(
                    ErrorCode.IDENTITY_MISMATCH,
                    ("The coordinators run on old data directories, which lack the recovery that started this node's epoch=%d. "
                                    + "Restore a coordinator's directory from after that recovery, or the nodes' directories from before it")
                            .formatted(seenEpoch));
        }
        if (seen.cluster().epoch() >= cluster.epoch() && !containsPosition(seen)) {
            throw new CinderException(
                    ErrorCode.IDENTITY_MISMATCH,
                    ("The coordinators lack the committed entry at logIndex=%d, so they run on old data directories. "
                                    + "Restore the newest ones, or run 'cinder coordinator recover --accept-data-loss'")
                            .formatted(seen.logIndex()));
        }
        return new VerifyLogPosition.Response(getPositionForNodes());
    }

    /// Returns the nonce of the first leadership in `epoch`, or `NO_NONCE` if there was none. Returns nothing for
    /// epoch 0, which the cluster ID identifies, and if the history no longer reaches the epoch's start.
    private OptionalLong findEpochNonce(int epoch) {
        long startIndex = GroupRecovery.getEpochStartIndex(epoch);
        if (epoch == 0
                || (noncesByStartIndex.size() == MAX_LEADERSHIP_COUNT && noncesByStartIndex.firstKey() > startIndex)) {
            return OptionalLong.empty();
        }
        Map<Long, Long> leaderships =
                noncesByStartIndex.subMap(startIndex, GroupRecovery.getEpochStartIndex(epoch + 1));
        return OptionalLong.of(leaderships.values().stream().findFirst().orElse(CommandBatch.NO_NONCE));
    }

    /// Does not compare the cluster or its epoch.
    public boolean containsPosition(CommittedPosition position) {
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
