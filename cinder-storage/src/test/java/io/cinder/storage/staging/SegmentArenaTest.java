package io.cinder.storage.staging;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SegmentArenaTest {
    private final SegmentArena arena = new SegmentArena();
    private final Random random = new Random(1);

    @Test
    void keepsEverySegmentUntilResetWhetherOrNotItFits() {
        for (int segmentCount : List.of(10, 30, 5, 40)) {
            arena.reset();
            List<ByteBuffer> segments = createSegments(segmentCount);

            List<ByteBuffer> added = segments.stream().map(arena::addSegment).toList();

            assertThat(added).isEqualTo(segments).allMatch(ByteBuffer::hasRemaining);
        }
    }

    @Test
    void reusesOneArrayOnceItKnowsTheSize() {
        Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
        createSegments(10).forEach(arena::addSegment);

        for (int round = 0; round < 3; round++) {
            arena.reset();
            createSegments(10)
                    .forEach(segment -> arrays.add(arena.addSegment(segment).array()));
        }

        assertThat(arrays).hasSize(1);
    }

    private List<ByteBuffer> createSegments(int segmentCount) {
        return Stream.generate(() -> ByteBuffer.allocate(Long.BYTES)
                        .putLong(0, random.nextLong())
                        .position(1))
                .limit(segmentCount)
                .toList();
    }
}
