package io.cinder.protocol.fileload;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.DatabaseId;
import io.cinder.protocol.coordinator.LinearizableRead;
import java.util.List;

/// Returns a database's running and recently ended jobs, oldest first.
@TypeId(501)
public record ListFileLoads(DatabaseId databaseId) implements LinearizableRead<ListFileLoads.Response> {
    public record Response(List<FileLoadStatus> jobs) {}
}
