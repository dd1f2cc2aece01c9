package io.cinder.protocol.coordinator;

import io.cinder.protocol.membership.ClusterIdentity;

/// Identifies a committed log entry, and so all entries before it.
///
/// @param leaderNonce a random number of the leadership that appended the entry. A term would not do, because
///     coordinators on old disks use the terms and indexes that they forgot again.
public record CommittedPosition(ClusterIdentity cluster, long leaderNonce, long logIndex) {}
