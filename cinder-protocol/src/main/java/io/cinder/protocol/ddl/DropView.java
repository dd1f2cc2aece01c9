package io.cinder.protocol.ddl;

import io.cinder.core.codec.TypeId;
import java.util.UUID;

/// `DROP VIEW`. It needs feature level 2.
@TypeId(461)
public record DropView(UUID requestId, String databaseName, String viewName, boolean ifExists) implements DdlCommand {}
