package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import java.util.UUID;

/// `ALTER TABLE ... DROP PARTITION`. Labels stay committed.
///
/// @param force bypass the recycle bin, and abort prepared transactions, which otherwise block the command
@TypeId(115)
public record DropPartition(
        UUID requestId, String databaseName, String tableName, long partitionKey, boolean ifExists, boolean force)
        implements DdlCommand {}
