package io.cinder.storage.replica;

import io.cinder.storage.segment.SegmentSelection;
import java.util.List;

/// One replica at one version. Its segments stay readable until [#close]. Any thread may call it.
public interface TabletSnapshot extends AutoCloseable {
    /// Returns exactly the rows of the snapshot's versions. It may block, so it belongs in a worker.
    List<SegmentSelection> openSegments();

    /// Reports that reading an element of [#openSegments] failed with `CORRUPT_DATA`, so that it gets repaired.
    void reportCorruption(SegmentSelection selection);

    @Override
    void close();
}
