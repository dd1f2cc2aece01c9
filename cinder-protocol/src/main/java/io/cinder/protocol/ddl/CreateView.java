package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import io.cinder.core.schema.ViewDefinition;
import java.util.UUID;

/// `CREATE VIEW`. It needs feature level 2.
@TypeId(460)
public record CreateView(
        UUID requestId, String databaseName, ViewDefinition definition, boolean replaces, boolean ifNotExists)
        implements DdlCommand {}
