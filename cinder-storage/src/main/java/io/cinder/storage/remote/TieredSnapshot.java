package io.cinder.storage.remote;

import com.google.common.collect.Lists;
import io.cinder.core.runtime.Workers;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.storage.replica.TabletSnapshot;
import io.cinder.storage.segment.KeyRange;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSelection;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/// Some versions of a tablet, from its remote files and from a replica.
///
/// @param local null if `files` have all of `versions`
record TieredSnapshot(
        RemoteSegments segments,
        List<RemoteRange> files,
        VersionSet versions,
        @Nullable TabletSnapshot local) implements TabletSnapshot {
    /// Returns those of `versions` that `files` lack.
    static VersionSet findLocalVersions(List<RemoteRange> files, VersionSet versions) {
        return versions.subtract(VersionSet.unionOf(Lists.transform(files, TieredSnapshot::getVersions)));
    }

    static VersionSet getVersions(RemoteRange file) {
        return VersionSet.ofRange(file.firstVersion(), file.lastVersion());
    }

    @Override
    public List<SegmentSelection> openSegments() {
        return openSegments(List.of(), _ -> {});
    }

    @Override
    public List<SegmentSelection> openSegments(List<KeyRange> ranges, LongConsumer addBytes) {
        List<SegmentSelection> opened = new ArrayList<>();
        MissingBytesException.runSteps(0, files.size(), index -> {
            VersionSet selected = versions.intersect(getVersions(files.get(index)));
            for (Segment segment : segments.openSegments(files.get(index), addBytes)) {
                if (segment.getMinVersion() <= selected.getMaxVersion()
                        && segment.getMaxVersion() >= selected.getMinVersion()) {
                    opened.add(new SegmentSelection(segment, selected));
                }
            }
        });
        if (local != null) {
            VersionSet localVersions = findLocalVersions(files, versions);
            for (SegmentSelection selection : local.openSegments(ranges, addBytes)) {
                VersionSet selected = selection.versions().intersect(localVersions);
                if (!selected.isEmpty()) {
                    opened.add(new SegmentSelection(selection.segment(), selected));
                }
            }
        }
        return opened;
    }

    @Override
    public void openRemoteIndexes() {
        MissingBytesException.runSteps(0, files.size(), index -> segments.openSegments(files.get(index), _ -> {}));
    }

    @Override
    public Optional<Workers> findWorkers() {
        return local == null ? Optional.empty() : local.findWorkers();
    }

    @Override
    public void reportCorruption(SegmentSelection selection) {
        if (!segments.reportCorruption(selection.segment()) && local != null) {
            local.reportCorruption(selection);
        }
    }

    @Override
    public void close() {
        if (local != null) {
            local.close();
        }
    }
}
