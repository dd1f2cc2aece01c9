package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import java.util.List;
import java.util.UUID;

/// `TRUNCATE TABLE`: replaces partitions with empty ones that have new IDs. Labels stay committed.
///
/// @param partitionKeys the partitions to replace; empty for all
/// @param force bypass the recycle bin, and abort prepared transactions, which otherwise block the command
@TypeId(114)
public record TruncateTable(
        UUID requestId, String databaseName, String tableName, List<Long> partitionKeys, boolean force)
        implements DdlCommand {}
