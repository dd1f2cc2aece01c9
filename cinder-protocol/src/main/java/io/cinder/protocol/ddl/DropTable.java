package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import java.util.UUID;

/// `DROP TABLE`.
///
/// @param force bypass the recycle bin, and abort prepared transactions, which otherwise block the command
@TypeId(113)
public record DropTable(UUID requestId, String databaseName, String tableName, boolean ifExists, boolean force)
        implements DdlCommand {}
