package io.cinder.protocol.tiering;

import io.cinder.protocol.metadata.TableDefinition;
import java.time.Duration;
import java.util.Optional;

/// Moves the rows of the tables that name it to a [StorageResource], once they are older than `cooldownTtl`.
public record StoragePolicy(String name, long resourceId, Duration cooldownTtl) {
    /// The table property with the name of a policy.
    public static final String PROPERTY = "storage_policy";

    public static Optional<String> findName(TableDefinition table) {
        return Optional.ofNullable(table.properties().get(PROPERTY)).filter(name -> !name.isEmpty());
    }
}
