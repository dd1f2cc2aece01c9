package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.metadata.TableDefinition;
import java.util.UUID;

/// `CREATE TABLE`.
@TypeId(112)
public record CreateTable(UUID requestId, String databaseName, TableDefinition definition, boolean ifNotExists)
        implements DdlCommand {}
