package io.cinder.storage.file;

import io.cinder.storage.segment.PackDirectory;
import java.util.ArrayList;
import java.util.List;

/// The directory of a pack, and the location of each of its pages. Immutable; the [FooterCache] holds it.
///
/// @param segments by page index
public record StoredPack(PackDirectory directory, List<StoredSegment> segments) {
    /// A page of the directory, its transaction ID and its [StoredSegment].
    private static final int PAGE_MEMORY_BYTES = 112;

    static StoredPack of(StoredSegment pack, PackDirectory directory) {
        List<StoredSegment> segments = new ArrayList<>(directory.getPages().size());
        directory.getPages().forEach(page -> segments.add(pack.slice(page.offset(), page.sizeBytes())));
        return new StoredPack(directory, segments);
    }

    long getMemoryBytes() {
        return (long) PAGE_MEMORY_BYTES * segments.size();
    }
}
