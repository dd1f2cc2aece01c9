package io.cinder.storage.key;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.key.SegmentHandle.KeyRowset;
import io.cinder.storage.replica.Rowset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The rowsets of a key tablet at one moment. Immutable.
record TabletSegments(List<KeyRowset> rowsets) {
    static final TabletSegments EMPTY = new TabletSegments(List.of());

    /// Returns the segments of `current`, and closes the others. A segment that stays keeps its handle, and so its
    /// vector, unless its rowset gains or loses versions.
    TabletSegments replaceRowsets(List<Rowset> current, KeyMemory memory) {
        var previous = new IdentityHashMap<Rowset, KeyRowset>(rowsets.size());
        rowsets.forEach(entry -> previous.put(entry.rowset(), entry));
        Set<Rowset> retained = Sets.newIdentityHashSet();
        retained.addAll(current);
        Map<StoredSegment, SegmentHandle> unused = new HashMap<>();
        for (KeyRowset entry : rowsets) {
            if (!retained.contains(entry.rowset())) {
                entry.handles().forEach(handle -> unused.put(handle.getStored(), handle));
            }
        }
        List<KeyRowset> entries = new ArrayList<>(current.size());
        for (Rowset rowset : current) {
            KeyRowset entry = previous.get(rowset);
            entries.add(entry != null ? entry : createEntry(rowset, unused, memory));
        }
        unused.values().forEach(SegmentHandle::close);
        return new TabletSegments(entries);
    }

    List<KeyRowset> listByVersion() {
        return rowsets.stream()
                .sorted(Comparator.comparingLong(
                        entry -> entry.rowset().getVersions().getMinVersion()))
                .toList();
    }

    /// Opens those of the rowsets with a version up to `lastVersion`. It blocks.
    List<KeySegment> openSegments(long lastVersion) {
        List<KeySegment> segments = new ArrayList<>();
        for (KeyRowset entry : rowsets) {
            if (entry.rowset().getVersions().getMinVersion() <= lastVersion) {
                entry.handles().forEach(handle -> segments.add(handle.openSegment()));
            }
        }
        return segments;
    }

    List<KeySegment> listOpenSegments() {
        return rowsets.stream()
                .flatMap(entry -> entry.handles().stream())
                .map(SegmentHandle::findOpenSegment)
                .filter(Objects::nonNull)
                .toList();
    }

    /// Returns the rowsets that a failed read may have found damaged.
    List<Rowset> listSuspectRowsets() {
        return selectRowsets(segment -> segment == null || segment.hasReadFailure());
    }

    List<Rowset> listObsoleteRowsets() {
        return selectRowsets(segment -> segment != null && segment.isObsolete());
    }

    /// @param isSelected gets null for a segment that is not open
    private List<Rowset> selectRowsets(Predicate<@Nullable KeySegment> isSelected) {
        return rowsets.stream()
                .filter(entry -> entry.handles().stream().anyMatch(handle -> isSelected.test(handle.findOpenSegment())))
                .map(KeyRowset::rowset)
                .toList();
    }

    private static KeyRowset createEntry(Rowset rowset, Map<StoredSegment, SegmentHandle> unused, KeyMemory memory) {
        List<SegmentHandle> handles = new ArrayList<>(rowset.getSegmentCount());
        for (StoredSegment stored : rowset.getSegments()) {
            SegmentHandle handle = unused.get(stored);
            handles.add(
                    handle != null && handle.getRowsetVersions().equals(rowset.getVersions())
                            ? requireNonNull(unused.remove(stored))
                            : new SegmentHandle(rowset, handles.size(), memory));
        }
        return new KeyRowset(rowset, handles);
    }
}
