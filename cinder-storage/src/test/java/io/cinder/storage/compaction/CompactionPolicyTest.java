package io.cinder.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.storage.file.StoredSegment;
import io.cinder.storage.replica.Rowset;
import io.cinder.storage.segment.VersionSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionPolicyTest {
    private static final CompactionConfig CONFIG = CompactionConfig.DEFAULT;
    private static final int PUSHES_PER_DAY = 4_000 * 60 * 24;
    private static final int CHUNK_BYTES = 4 << 20;
    private static final double SEGMENT_BYTES_PER_INPUT_BYTE = 0.137;

    private final CompactionPolicy policy = new CompactionPolicy(CONFIG);

    @ParameterizedTest
    @ValueSource(ints = {32, 256, 1024})
    void rewritesRowsOfOneDayAtMostTwice(int bucketCount) {
        var random = new Random(1);
        List<Rowset> rowsets = new ArrayList<>();
        long rewrittenBytes = 0;
        for (int index = 0; index < PUSHES_PER_DAY / bucketCount; index++) {
            int inputBytes = (int) (1e6 * Math.pow(50, random.nextDouble()));
            rowsets.add(createRowset(
                    Math.ceilDiv(inputBytes, CHUNK_BYTES), (long) (inputBytes * SEGMENT_BYTES_PER_INPUT_BYTE)));
            List<Rowset> inputs =
                    policy.selectInputs(rowsets, Set.of(), CONFIG.activeSegmentCount(), CONFIG.largeSegmentCount());
            if (rowsets.removeAll(Set.copyOf(inputs))) {
                rowsets.add(createRowset(1, sumSizeBytes(inputs)));
                rewrittenBytes += sumSizeBytes(inputs);
            }
        }

        assertThat((double) rewrittenBytes / (double) sumSizeBytes(rowsets)).isBetween(0.99, 2.0);
    }

    private static long sumSizeBytes(List<Rowset> rowsets) {
        return rowsets.stream().mapToLong(Rowset::getSizeBytes).sum();
    }

    private static Rowset createRowset(int segmentCount, long sizeBytes) {
        return new Rowset(
                VersionSet.of(1),
                null,
                Collections.nCopies(segmentCount, new StoredSegment(null, 0, sizeBytes / segmentCount)));
    }
}
