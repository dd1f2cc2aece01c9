package io.cinder.protocol.metadata;

import io.cinder.core.schema.TableSchema;
import java.time.ZoneId;
import java.util.Map;

/// What `CREATE TABLE` states.
///
/// @param properties the validated table properties other than `replication_num`
public record TableDefinition(String name, TableSchema schema, int replicaCount, Map<String, String> properties) {
    public static final String TIME_ZONE_PROPERTY = "time_zone";

    /// Returns the zone to which input values with a UTC offset are converted.
    public ZoneId getTimeZone() {
        return ZoneId.of(properties.getOrDefault(TIME_ZONE_PROPERTY, "UTC"));
    }
}
