package io.cinder.storage.compaction;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import io.cinder.core.id.NodeId;
import io.cinder.core.runtime.Scheduler;
import io.cinder.protocol.replica.ClaimMerge;
import io.cinder.storage.replica.Replica;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/// The merges that peers have started, and whose results this node expects. It belongs to the event loop.
final class PeerClaims {
    /// Covers a small merge and its transfer on a busy node.
    private static final Duration BASE_TIMEOUT = Duration.ofMillis(80);

    /// About a hundredth of the speed of an undisturbed merge.
    private static final long MIN_BYTES_PER_MILLISECOND = 1_500;

    /// Covers a merge of the largest size.
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(20);

    private record Claim(NodeId nodeId, VersionSet versions) {
        boolean coversRowset(Rowset rowset) {
            return rowset.isPack()
                    ? versions.intersects(rowset.getVersions())
                    : versions.containsAll(rowset.getVersions());
        }
    }

    private final Scheduler scheduler;
    private final Consumer<Replica> onExpired;
    private final ListMultimap<Replica, Claim> claims = ArrayListMultimap.create();

    /// The claims of these nodes are ignored until one is met in time, so a slow node delays few merges.
    private final Set<NodeId> lateNodeIds = new HashSet<>();

    PeerClaims(Scheduler scheduler, Consumer<Replica> onExpired) {
        this.scheduler = scheduler;
        this.onExpired = onExpired;
    }

    void addClaim(Replica replica, ClaimMerge message) {
        var claim = new Claim(message.sourceNodeId(), VersionSet.fromArray(message.versionRanges()));
        if (!lateNodeIds.contains(claim.nodeId())) {
            claims.put(replica, claim);
        }
        scheduler.schedule(computeTimeout(message.sizeBytes()), () -> expireClaim(replica, claim));
    }

    /// Returns how long a merge of `inputBytes` and its transfer may take.
    static Duration computeTimeout(long inputBytes) {
        return Comparators.min(BASE_TIMEOUT.plusMillis(inputBytes / MIN_BYTES_PER_MILLISECOND), MAX_TIMEOUT);
    }

    /// Returns the rowsets of `replica` that the result of a peer will replace.
    List<Rowset> findClaimedRowsets(Replica replica) {
        List<Rowset> claimed = new ArrayList<>();
        claims.get(replica).forEach(claim -> claimed.addAll(findUnmergedRowsets(replica, claim)));
        return claimed;
    }

    private void expireClaim(Replica replica, Claim claim) {
        claims.remove(replica, claim);
        if (claims.containsEntry(replica, claim)) {
            // The peer has renewed it.
            return;
        }
        if (findUnmergedRowsets(replica, claim).isEmpty()) {
            lateNodeIds.remove(claim.nodeId());
        } else {
            lateNodeIds.add(claim.nodeId());
            onExpired.accept(replica);
        }
    }

    private static List<Rowset> findUnmergedRowsets(Replica replica, Claim claim) {
        List<Rowset> covered = new ArrayList<>(replica.getRowsets());
        covered.removeIf(rowset -> !claim.coversRowset(rowset));
        boolean isResult = covered.size() == 1
                && covered.getFirst().getLoadTransactionId() == null
                && !covered.getFirst().isPack();
        return isResult ? List.of() : covered;
    }
}
