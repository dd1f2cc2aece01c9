package io.cinder.protocol.membership;

import io.cinder.core.id.NodeId;

/// One run of a node's process. Registering a higher `number` voids the acknowledgements of all lower ones.
public record NodeIncarnation(NodeId nodeId, long number) {}
