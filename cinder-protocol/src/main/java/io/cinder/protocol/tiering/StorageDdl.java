package io.cinder.protocol.tiering;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.ddl.DdlCommand;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;

/// The statements that change resources and storage policies.
public sealed interface StorageDdl extends DdlCommand {
    @TypeId(1940)
    record CreateResource(UUID requestId, StorageResource resource, boolean ifNotExists) implements StorageDdl {}

    /// @param properties all that the resource has afterwards
    @TypeId(1941)
    record AlterResource(UUID requestId, long resourceId, Map<String, String> properties) implements StorageDdl {}

    @TypeId(1942)
    record DropResource(UUID requestId, String name, boolean ifExists) implements StorageDdl {}

    @TypeId(1943)
    record CreatePolicy(UUID requestId, String name, String resourceName, Duration cooldownTtl, boolean ifNotExists)
            implements StorageDdl {}

    @TypeId(1944)
    record AlterPolicy(UUID requestId, String name, Duration cooldownTtl) implements StorageDdl {}

    @TypeId(1945)
    record DropPolicy(UUID requestId, String name, boolean ifExists) implements StorageDdl {}
}
