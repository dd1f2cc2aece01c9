package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import java.util.UUID;

/// `DROP DATABASE`, with its tables.
///
/// @param force also abort prepared transactions, which otherwise block the command
@TypeId(111)
public record DropDatabase(UUID requestId, String name, boolean ifExists, boolean force) implements DdlCommand {}
