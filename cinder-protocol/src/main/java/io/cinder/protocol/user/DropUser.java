package io.cinder.protocol.user;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.UUID;

/// `DROP USER`.
@TypeId(701)
public record DropUser(UUID requestId, String name, boolean ifExists) implements DdlCommand {}
