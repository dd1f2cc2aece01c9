package io.cinder.storage.remote;

import static java.util.Objects.requireNonNull;

import io.cinder.core.error.CinderException;
import io.cinder.core.memory.MemoryPool;
import io.cinder.core.memory.MemoryReservation;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentSource;
import io.cinder.storage.segment.SegmentVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/// Opens the segments of remote files, and keeps those of the most recently used ones. Thread-safe.
final class RemoteSegments {
    /// A segment's source, and its share of the lists.
    private static final int SEGMENT_OVERHEAD_BYTES = 64;

    private static final int FILE_OVERHEAD_BYTES = 256;

    private record OpenFile(List<Segment> segments, long memoryBytes) {}

    private record Source(RemoteFetcher fetcher, RemoteRange file, long startOffset, long sizeBytes)
            implements SegmentSource {
        @Override
        public long getSizeBytes() {
            return sizeBytes;
        }

        @Override
        public ByteBuffer readRange(long offset, int length) {
            return fetcher.readExtent(new Extent(file, startOffset + offset, length));
        }
    }

    private final RemoteFetcher fetcher;
    private final RemoteCache cache;
    private final MemoryReservation memory;
    private final long maxMemoryBytes;
    private final LinkedHashMap<RemoteRange, OpenFile> openFiles = new LinkedHashMap<>();

    RemoteSegments(RemoteFetcher fetcher, RemoteCache cache, MemoryPool pool) {
        this.fetcher = fetcher;
        this.cache = cache;
        memory = pool.openReservation("the indexes of remote files");
        maxMemoryBytes = pool.getLimitBytes() / 4;
    }

    /// Passes the memory of an index that it has to read to `addBytes`. See [FetchedBytes#runStep].
    List<Segment> openSegments(RemoteRange file, LongConsumer addBytes) {
        OpenFile opened = findFile(file);
        if (opened == null) {
            opened = addFile(file, readIndex(file));
            addBytes.accept(opened.memoryBytes());
        }
        return opened.segments();
    }

    /// Returns false if `segment` is not one of a remote file.
    boolean reportCorruption(Segment segment) {
        if (segment.getSource() instanceof Source source) {
            cache.evictRemoteFile(source.file());
            return true;
        }
        return false;
    }

    synchronized void clear() {
        openFiles.clear();
        memory.forceAddBytes(-memory.getSizeBytes());
    }

    private OpenFile readIndex(RemoteRange file) {
        ByteBuffer bytes =
                fetcher.readExtent(new Extent(file, file.sizeBytes() - file.indexBytes(), file.indexBytes()));
        List<Segment> segments = new ArrayList<>();
        long offset = 0;
        long memoryBytes = FILE_OVERHEAD_BYTES;
        try {
            for (RemoteFileIndex.Entry entry :
                    RemoteFileIndex.decodeIndex(file, bytes).segments()) {
                Segment segment = Segment.openWithFooter(
                        new Source(fetcher, file, offset, entry.sizeBytes()), ByteBuffer.wrap(entry.footer()));
                SegmentVersion binding = entry.binding();
                segments.add(
                        binding == null ? segment : segment.bindVersion(binding.version(), binding.transactionId()));
                offset += entry.sizeBytes();
                memoryBytes += SEGMENT_OVERHEAD_BYTES + segment.getFooterMemoryBytes();
            }
        } catch (CinderException failure) {
            cache.evictRemoteFile(file);
            throw failure;
        }
        return new OpenFile(List.copyOf(segments), memoryBytes);
    }

    private synchronized @Nullable OpenFile findFile(RemoteRange file) {
        OpenFile opened = openFiles.get(file);
        if (opened != null) {
            openFiles.putLast(file, opened);
        }
        return opened;
    }

    /// Returns `opened`, or the instance that a concurrent caller has added.
    private synchronized OpenFile addFile(RemoteRange file, OpenFile opened) {
        OpenFile known = openFiles.putIfAbsent(file, opened);
        if (known != null) {
            return known;
        }
        memory.forceAddBytes(opened.memoryBytes());
        while (memory.getSizeBytes() > maxMemoryBytes) {
            memory.forceAddBytes(
                    -requireNonNull(openFiles.pollFirstEntry()).getValue().memoryBytes());
        }
        return opened;
    }
}
