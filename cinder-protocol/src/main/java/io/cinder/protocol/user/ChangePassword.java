package io.cinder.protocol.user;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.UUID;

/// `SET PASSWORD` and `ALTER USER`.
@TypeId(702)
public record ChangePassword(UUID requestId, String name, String passwordHash) implements DdlCommand {}
