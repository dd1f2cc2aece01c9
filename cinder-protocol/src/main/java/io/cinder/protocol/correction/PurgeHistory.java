package io.cinder.protocol.correction;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.UUID;

/// The start of `ADMIN PURGE TABLE`: ends the table's history, and makes the removal of its dropped partitions due.
@TypeId(107)
public record PurgeHistory(UUID requestId, TableId tableId) implements DdlCommand {}
