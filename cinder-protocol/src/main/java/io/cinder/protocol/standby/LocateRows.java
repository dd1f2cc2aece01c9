package io.cinder.protocol.standby;

import io.cinder.core.codec.TypeId;
import io.cinder.core.id.TabletId;
import io.cinder.core.schema.KeyBucket;
import io.cinder.protocol.coordinator.LinearizableRead;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.protocol.metadata.RowRemoval;
import io.cinder.protocol.transport.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Finds where a source stores some versions of its load tablets now.
@TypeId(2071)
public record LocateRows(SourcePosition source, List<Partition> partitions)
        implements LinearizableRead<LocateRows.Response> {

    /// @param afterVersions for each of the changed tablets, the version that the standby has
    public record Partition(ReadChanges.PartitionChange change, long[] afterVersions) {}

    /// Versions of one stored tablet.
    ///
    /// @param changeIndex an index into the change's `indexes`, which selects the standby's tablet for these rows
    /// @param versionRanges the inclusive start and the exclusive end of each range
    /// @param addresses of its replicas
    /// @param keyScope null unless it is a key tablet
    public record Rows(
            int changeIndex,
            TabletId tabletId,
            long[] versionRanges,

            List<RemoteRange> remoteRanges,
            List<Address> addresses,
            @Nullable KeyScope keyScope) {}

    /// What decides which rows of a key tablet win at the snapshot.
    public record KeyScope(List<RowRemoval> reverts, KeyBucket bucket) {}

    public record PartitionRows(List<Rows> rows) {}

    public record Response(List<PartitionRows> partitions) {}
}
