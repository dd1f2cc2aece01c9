package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import java.util.UUID;

/// `CREATE DATABASE`.
@TypeId(110)
public record CreateDatabase(UUID requestId, String name, boolean ifNotExists) implements DdlCommand {}
