package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import java.util.UUID;

/// `DROP DATABASE`, with its tables.
///
/// @param force bypass the recycle bin, and abort prepared transactions, which otherwise block the command
@TypeId(111)
public record DropDatabase(UUID requestId, String name, boolean ifExists, boolean force) implements DdlCommand {}
