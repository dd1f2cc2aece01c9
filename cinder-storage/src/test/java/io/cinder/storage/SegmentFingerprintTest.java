package io.cinder.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.codec.StoredFormats;
import io.cinder.storage.segment.BatchEncoder;
import io.cinder.storage.segment.Segment;
import io.cinder.storage.segment.SegmentFingerprint;
import io.cinder.storage.segment.SegmentSource;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SegmentFingerprintTest {
    @ParameterizedTest
    @EnumSource
    void matchesCorruptCopyButNoOtherSegmentOfSameLayout(SegmentFingerprint.Coverage coverage) {
        ByteBuffer segment = StorageCluster.encodeSegment(new BatchEncoder(), new long[] {1, 2, 4});
        ByteBuffer other = StorageCluster.encodeSegment(new BatchEncoder(), new long[] {2, 3, 5});
        assertThat(StoredFormats.computeChecksum(other)).isEqualTo(StoredFormats.computeChecksum(segment));
        SegmentSource source = SegmentSource.of(segment);
        long fingerprint = SegmentFingerprint.computeFingerprint(source, coverage);

        assertThat(SegmentFingerprint.matchesFingerprint(SegmentSource.of(other), coverage, fingerprint))
                .isFalse();
        int chunkBytes = Segment.open(source)
                .getChunkSizeBytes(0, FakeCoordinator.SCHEMA.columns().getFirst());
        for (int index = 0; index < chunkBytes; index++) {
            segment.put(index, (byte) (segment.get(index) ^ 1));
            assertThat(SegmentFingerprint.matchesFingerprint(source, coverage, fingerprint))
                    .isTrue();
            segment.put(index, (byte) (segment.get(index) ^ 1));
        }
    }
}
