package io.cinder.protocol.user;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.UUID;

/// `CREATE USER`. The receiving node hashes the password, so it never reaches the log.
@TypeId(700)
public record CreateUser(UUID requestId, String name, String passwordHash, boolean ifNotExists) implements DdlCommand {}
