package io.cinder.protocol.user;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.List;
import java.util.UUID;

/// `GRANT`, or `REVOKE` if `granted` is false.
@TypeId(703)
public record ChangeGrants(UUID requestId, String name, boolean granted, List<Grant> grants) implements DdlCommand {}
