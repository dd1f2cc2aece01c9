package io.cinder.protocol.twophase;

import io.cinder.protocol.membership.NodeIncarnation;

/// One request that adds rows to a two-phase transaction.
///
/// @param requestNumber unique within `loader`
public record WriterId(NodeIncarnation loader, long requestNumber) {}
