package io.cinder.protocol.membership;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.List;
import java.util.UUID;

/// Changes the membership of all named nodes, or of none.
@TypeId(720)
public record SetNodeMembership(UUID requestId, List<String> nodeNames, NodeMembership membership)
        implements DdlCommand {}
