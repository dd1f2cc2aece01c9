package io.cinder.protocol.backup;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.UUID;

/// `CREATE REPOSITORY`.
@TypeId(870)
public record CreateRepository(UUID requestId, Repository repository) implements DdlCommand {}
