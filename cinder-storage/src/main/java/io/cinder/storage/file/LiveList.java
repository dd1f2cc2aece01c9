package io.cinder.storage.file;

import io.cinder.core.id.TabletId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Entries of one tablet whose segments are *live*: no checkpoint deletes their files. Membership in such a list is
/// the only way to keep a segment without a [FileLease]. It belongs to the event loop.

public final class LiveList<T extends SegmentHolder> {
    private final TabletId tabletId;
    private final List<T> entries = new ArrayList<>();
    private final List<Reader<T>> readers = new ArrayList<>();
    private @Nullable List<T> immutableEntries;

    /// A lease that has no files yet, because all of `entries` are still live.
    private record Reader<T>(FileLease lease, List<T> entries) {}

    public LiveList(TabletId tabletId) {
        this.tabletId = tabletId;
    }

    /// Returns an immutable list, in the order of addition.
    public List<T> getEntries() {
        if (immutableEntries == null) {
            immutableEntries = entries.isEmpty() ? List.of() : Collections.unmodifiableList(new ArrayList<>(entries));
        }
        return immutableEntries;
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public boolean containsEntry(T entry) {
        return entries.contains(entry);
    }

    public @Nullable T findLastEntry() {
        return entries.isEmpty() ? null : entries.getLast();
    }

    public void addEntry(T entry) {
        entries.add(entry);
        immutableEntries = null;
        for (StoredSegment segment : entry.getSegments()) {
            segment.getFile().addLiveSegment(tabletId, segment);
        }
    }

    /// Returns the removed entries.
    public List<T> removeEntries(Predicate<T> filter) {
        List<T> removed = new ArrayList<>();
        if (entries.removeIf(entry -> filter.test(entry) && removed.add(entry))) {
            immutableEntries = null;
            fillLeases();
            for (T entry : removed) {
                entry.getSegments().forEach(segment -> segment.getFile().removeLiveSegment(tabletId, segment));
            }
        }
        return removed;
    }

    /// Returns a lease on the current entries. It does no work per segment unless it outlasts the next removal.
    public FileLease openLease() {
        readers.removeIf(reader -> reader.lease().isClosed());
        var lease = new FileLease();
        readers.add(new Reader<>(lease, getEntries()));
        return lease;
    }

    private void fillLeases() {
        for (Reader<T> reader : readers) {
            if (!reader.lease().isClosed()) {
                reader.entries().forEach(entry -> reader.lease().addSegments(entry.getSegments()));
            }
        }
        readers.clear();
    }
}
