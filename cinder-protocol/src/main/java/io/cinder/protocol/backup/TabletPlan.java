package io.cinder.protocol.backup;

import io.cinder.core.id.TabletId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/// The tablets of one partition at the snapshot of a running backup, in a few bytes each.
///
/// @param idRuns the first ID and the length of each run of tablets with consecutive IDs, in the order of their indexes
/// @param rewrittenVersions of the first tablets; the others have none
public record TabletPlan(long[] idRuns, long[] versions, long[] rewrittenVersions) {
    public TabletId getFirstTabletId() {
        return new TabletId(idRuns[0]);
    }

    /// Returns the indexes of the tablets with a version that is not rewritten.
    public BitSet selectIndexes() {
        var indexes = new BitSet();
        for (int index = 0; index < versions.length; index++) {
            indexes.set(index, versions[index] > (index < rewrittenVersions.length ? rewrittenVersions[index] : 0));
        }
        return indexes;
    }

    /// Returns the tablets of [#selectIndexes].
    public List<SnapshotManifest.Tablet> listTablets() {
        BitSet indexes = selectIndexes();
        List<SnapshotManifest.Tablet> tablets = new ArrayList<>();
        int index = 0;
        for (int run = 0; run < idRuns.length; run += 2) {
            for (long id = idRuns[run]; id < idRuns[run] + idRuns[run + 1]; id++, index++) {
                if (indexes.get(index)) {
                    tablets.add(new SnapshotManifest.Tablet(
                            new TabletId(id),
                            index,
                            versions[index],
                            null,
                            index < rewrittenVersions.length ? rewrittenVersions[index] : 0));
                }
            }
        }
        return tablets;
    }
}
