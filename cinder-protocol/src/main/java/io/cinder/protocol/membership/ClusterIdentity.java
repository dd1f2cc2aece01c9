package io.cinder.protocol.membership;

import java.util.UUID;

/// Identifies one history of the replicated log.
///
/// @param epoch increases when the coordinator group is recovered with data loss
public record ClusterIdentity(UUID clusterId, int epoch) {}
