package io.cinder.protocol.backup;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import java.util.UUID;

/// `DROP REPOSITORY`. Its files stay.
@TypeId(871)
public record DropRepository(UUID requestId, String name) implements DdlCommand {}
