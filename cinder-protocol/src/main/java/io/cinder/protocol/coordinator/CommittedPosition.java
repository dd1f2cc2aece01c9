package io.cinder.protocol.coordinator;

import io.cinder.protocol.membership.ClusterIdentity;

/// Identifies a committed log entry, and so all entries before it.
///
/// @param leaderNonce a random number of the leadership that appended the entry. A term would not do, because
///     coordinators on old disks use the terms and indexes that they forgot again.
/// @param epochNonce the nonce of the epoch's first leadership, or 0 if it is not stated. Two recoveries from
///     one epoch start epochs with the same number.
public record CommittedPosition(ClusterIdentity cluster, long leaderNonce, long logIndex, long epochNonce) {
    public CommittedPosition(ClusterIdentity cluster, long leaderNonce, long logIndex) {
        this(cluster, leaderNonce, logIndex, 0);
    }
}
