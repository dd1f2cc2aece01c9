package io.cinder.storage.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.cinder.core.memory.MemoryShare;
import io.cinder.protocol.metadata.RemoteRange;
import io.cinder.testkit.SimulatedProcess;
import io.cinder.testkit.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RemoteCacheTest {
    private static final int CACHE_BYTES = 64_000;
    private static final int EXTENT_BYTES = 1_000;

    private final SimulatedProcess process = new Simulation(1).addProcess("node");
    private final RemoteCache cache = new RemoteCache(
            process.getEnvironment().disk(),
            CACHE_BYTES,
            process.getEnvironment().memory().getPool(MemoryShare.FOOTER_CACHE));

    @Test
    void staysWithinItsLimitAndKeepsRecentlyUsedExtents() {
        for (int number = 0; number < 1_000; number++) {
            cache.addBytes(createKey(number), createBytes(number), cache.getGeneration());

            assertThat(cache.getSizeBytes()).isLessThanOrEqualTo(CACHE_BYTES);
            assertThat(cache.findBytes(createKey(0))).isEqualTo(createBytes(0));
            assertThat(cache.findBytes(createKey(number))).isEqualTo(createBytes(number));
        }

        assertThat(cache.getSizeBytes()).isGreaterThan(CACHE_BYTES * 9 / 10);
        assertThat(cache.findBytes(createKey(500))).isNull();
    }

    @Test
    void ignoresBytesThatWereRequestedBeforeItWasCleared() {
        long generation = cache.getGeneration();
        cache.addBytes(createKey(1), createBytes(1), generation);

        cache.clear();
        cache.addBytes(createKey(2), createBytes(2), generation);

        assertThat(cache.getSizeBytes()).isZero();
        assertThat(cache.findBytes(createKey(1))).isNull();
        assertThat(cache.findBytes(createKey(2))).isNull();
    }

    @Test
    void missesWhileItsDiskFails() {
        cache.addBytes(createKey(1), createBytes(1), cache.getGeneration());

        process.getDisk().setErrorProbability(1);
        cache.addBytes(createKey(2), createBytes(2), cache.getGeneration());

        assertThat(cache.findBytes(createKey(1))).isNull();
        process.getDisk().setErrorProbability(0);
        assertThat(cache.findBytes(createKey(2))).isNull();
    }

    @Test
    void coalescesExtentsIntoRequestsOfAtMostOneAndAHalfTimesTheirSize() {
        var file = new RemoteRange(1, 1, 1, 0, 1, 1, 0, Long.MAX_VALUE, 0);
        var random = new Random(1);
        List<Extent> extents = new ArrayList<>();
        for (long offset = 0; extents.size() < 1_000; offset = extents.getLast().getEndOffset()) {
            extents.add(new Extent(
                    file, offset + (random.nextBoolean() ? 0 : random.nextInt(100_000)), random.nextInt(1, 100_000)));
        }

        List<List<Extent>> requests = RemoteFetcher.coalesceExtents(extents.reversed());

        assertThat(Iterables.concat(requests)).containsExactlyElementsOf(extents);
        assertThat(requests)
                .hasSizeLessThan(extents.size() / 2)
                .allMatch(request ->
                        request.getLast().getEndOffset() - request.getFirst().offset()
                                <= request.stream().mapToLong(Extent::length).sum() * 3 / 2);
    }

    private static Extent.Key createKey(int number) {
        return new Extent.Key(1, 1, (long) number * EXTENT_BYTES, EXTENT_BYTES);
    }

    private static ByteBuffer createBytes(int number) {
        return ByteBuffer.allocate(EXTENT_BYTES).putInt(0, number);
    }
}
