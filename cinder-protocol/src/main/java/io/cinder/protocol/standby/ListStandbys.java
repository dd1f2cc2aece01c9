package io.cinder.protocol.standby;

import io.cinder.core.codec.TypeId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Reads the databases that are standbys or sources, ordered by name.
@TypeId(2079)
public record ListStandbys() implements LinearizableRead<ListStandbys.Response> {
    /// @param standby null for a source
    /// @param unpurgedTableNames the tables that the source has purged, and the standby has not
    public record Status(
            String databaseName, @Nullable Standby standby, boolean isWritable, List<String> unpurgedTableNames) {}

    public record Response(List<Status> databases) {
        public Optional<Status> findStatus(String databaseName) {
            return databases.stream()
                    .filter(status -> status.databaseName().equalsIgnoreCase(databaseName))
                    .findFirst();
        }
    }
}
