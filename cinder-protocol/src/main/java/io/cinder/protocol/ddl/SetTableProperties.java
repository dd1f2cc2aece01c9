package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TableId;
import java.util.Map;
import java.util.UUID;

/// `ALTER TABLE ... SET`. It needs feature level 2.
///
/// @param properties the changed properties; an empty value restores the default
/// @param replicaCount 0 if it is unchanged
@TypeId(722)
public record SetTableProperties(UUID requestId, TableId tableId, Map<String, String> properties, int replicaCount)
        implements DdlCommand {}
