package io.cinder.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.cinder.coordinator.store.KeyValueStore.Keyspace;
import io.cinder.coordinator.store.KeyValueStore.Mutation;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RocksDbStoreTest {
    private static final byte[] VALUE = {42};

    @TempDir
    Path directory;

    private RocksDbStore store;

    @BeforeEach
    void openStore() {
        store = new RocksDbStore(directory);
        store.restoreCheckpoint(null);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void findsKeyThatWasAbsentBeforeWriteOrRestore() {
        byte[] key = {1};
        assertThat(store.getValue(Keyspace.LABELS, key)).isNull();
        putKeys(Keyspace.LABELS, 1);
        store.createCheckpoint("checkpoint");
        assertThat(store.getValue(Keyspace.LABELS, key)).isEqualTo(VALUE);

        store.restoreCheckpoint(null);
        assertThat(store.getValue(Keyspace.LABELS, key)).isNull();
        store.restoreCheckpoint("checkpoint");
        assertThat(store.getValue(Keyspace.STATE, key)).isNull();
        assertThat(store.getValue(Keyspace.LABELS, key)).isEqualTo(VALUE);
    }

    @Test
    void equalsMapUnderRandomWritesOfManyBatches() {
        var random = new SplittableRandom(1);
        NavigableMap<Long, Long> expected = new TreeMap<>();
        for (long step = 0; step < 60_000; step++) {
            long key = random.nextLong(3_000);
            store.prefetchValue(Keyspace.LABELS, Longs.toByteArray(random.nextLong(3_000)));
            byte[] stored = store.getValue(Keyspace.LABELS, Longs.toByteArray(key));
            assertThat(stored == null ? null : Longs.fromByteArray(stored)).isEqualTo(expected.get(key));
            Long value = random.nextInt(3) == 0 ? null : step;
            expected.compute(key, (_, _) -> value);
            store.writeBatch(List.of(new Mutation(
                    Keyspace.LABELS, Longs.toByteArray(key), value == null ? null : Longs.toByteArray(value))));
            if (step % 700 == 0) {
                Map<Long, Long> scanned = new TreeMap<>();
                store.scanRange(
                        Keyspace.LABELS,
                        new byte[0],
                        new byte[] {1},
                        (storedKey, storedValue) ->
                                scanned.put(Longs.fromByteArray(storedKey), Longs.fromByteArray(storedValue)) == null);
                assertThat(scanned).isEqualTo(expected);
            }
        }
    }

    @Test
    void reportsDamageThatPrefetchMet() throws IOException, InterruptedException {
        putKeys(Keyspace.LABELS, 1);
        store.createCheckpoint("checkpoint");
        store.restoreCheckpoint("checkpoint");
        flipBit(findCheckpointFile(".sst"));

        store.prefetchValue(Keyspace.LABELS, new byte[] {1});
        store.startPrefetches();
        Thread.sleep(50);

        assertThatThrownBy(() -> store.getValue(Keyspace.LABELS, new byte[] {1}))
                .hasMessageContaining("Cannot read");
    }

    @Test
    void scansOneKeyspaceInUnsignedOrderWithinBounds() {
        putKeys(Keyspace.HISTORY, 200, 1, 5, 7, 250);
        putKeys(Keyspace.STATE, 6);
        store.writeBatch(List.of(new Mutation(Keyspace.HISTORY, new byte[] {7}, null)));
        assertThat(scanKeys(Keyspace.HISTORY, 5, 250)).containsExactly(5, 200);
    }

    @Test
    void omitsDeletedValueFromCheckpointsOnlyAfterErasure() throws IOException {
        byte[] key = {1};
        store.writeBatch(List.of(new Mutation(Keyspace.STATE, key, "ann@example.org".getBytes(UTF_8))));
        putKeys(Keyspace.STATE, 2);
        store.createCheckpoint("checkpoint");
        assertThat(findCheckpointFile(".sst"))
                .content(StandardCharsets.ISO_8859_1)
                .contains("ann@example.org");
        MoreFiles.deleteRecursively(directory.resolve("checkpoint"));
        store.writeBatch(List.of(new Mutation(Keyspace.STATE, key, null)));

        store.createErasureTask().run();

        store.createCheckpoint("checkpoint");
        assertThat(MoreFiles.listFiles(directory.resolve("checkpoint")))
                .allSatisfy(file ->
                        assertThat(file).content(StandardCharsets.ISO_8859_1).doesNotContain("ann@example.org"));
    }

    @ParameterizedTest
    @EnumSource(Keyspace.class)
    void restoresCheckpointRepeatedlyWithoutLaterWrites(Keyspace keyspace) {
        putKeys(keyspace, 1);
        store.flushChanges();
        putKeys(keyspace, 2);
        store.createCheckpoint("checkpoint");
        for (int round = 0; round < 2; round++) {
            putKeys(keyspace, 3);
            store.flushChanges();
            store.verifyCheckpoint("checkpoint", Set.of());
            store.restoreCheckpoint("checkpoint");
            assertThat(scanKeys(keyspace, 0, 255)).containsExactly(1, 2);
            assertThat(store.getValue(keyspace, new byte[] {2})).isEqualTo(VALUE);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST"})
    void reportsCorruptionWhenCheckpointFileChanged(String namePart) throws IOException {
        putKeys(Keyspace.LABELS, 1);
        store.createCheckpoint("checkpoint");
        flipBit(findCheckpointFile(namePart));
        assertThatThrownBy(() -> store.verifyCheckpoint("checkpoint", Set.of()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_DATA);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
    void reportsCorruptionWhenCheckpointFileIsMissing(String namePart) throws IOException {
        putKeys(Keyspace.LABELS, 1);
        store.createCheckpoint("checkpoint");
        Files.delete(findCheckpointFile(namePart));

        assertThatThrownBy(() -> store.verifyCheckpoint("checkpoint", Set.of()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_DATA);
    }

    @Test
    void reportsFailedLookupAndScanToListener() throws IOException {
        putKeys(Keyspace.LABELS, 1);
        store.createCheckpoint("checkpoint");
        store.restoreCheckpoint("checkpoint");
        List<ErrorCode> reportedCodes = new ArrayList<>();
        store.setReadFailureListener(failure -> reportedCodes.add(failure.getCode()));

        // The working copy is a hard link to this file.
        flipBit(findCheckpointFile(".sst"));
        assertThatThrownBy(() -> store.getValue(Keyspace.LABELS, new byte[] {1}))
                .hasMessageContaining("Cannot read");
        assertThatThrownBy(() -> scanKeys(Keyspace.LABELS, 0, 255)).hasMessageContaining("Cannot scan");
        assertThat(reportedCodes).containsExactly(ErrorCode.CORRUPT_DATA, ErrorCode.CORRUPT_DATA);
    }

    @Test
    void losesNoKeySilentlyWhenManifestIsTruncated() throws IOException {
        for (Keyspace keyspace : Keyspace.values()) {
            putKeys(keyspace, 1);
        }
        store.createCheckpoint("checkpoint");
        Path manifest = findCheckpointFile("MANIFEST");
        byte[] bytes = Files.readAllBytes(manifest);

        for (int lengthBytes = bytes.length - 1; lengthBytes >= 0; lengthBytes -= 16) {
            Files.write(manifest, Arrays.copyOf(bytes, lengthBytes));
            try {
                store.verifyCheckpoint("checkpoint", Set.of());
            } catch (CinderException failure) {
                assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(ErrorCode.CORRUPT_DATA);
                continue;
            }
            store.restoreCheckpoint("checkpoint");
            assertThat(Keyspace.values())
                    .as("lengthBytes=%d", lengthBytes)
                    .allMatch(keyspace -> scanKeys(keyspace, 0, 255).equals(List.of(1)));
        }
    }

    private static void flipBit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes);
    }

    private Path findCheckpointFile(String namePart) throws IOException {
        return MoreFiles.listFiles(directory.resolve("checkpoint")).stream()
                .filter(path -> path.toString().contains(namePart))
                .findFirst()
                .orElseThrow();
    }

    private void putKeys(Keyspace keyspace, int... keys) {
        store.writeBatch(IntStream.of(keys)
                .mapToObj(key -> new Mutation(keyspace, new byte[] {(byte) key}, VALUE))
                .toList());
    }

    private List<Integer> scanKeys(Keyspace keyspace, int fromKey, int toKey) {
        List<Integer> keys = new ArrayList<>();
        store.scanRange(
                keyspace,
                new byte[] {(byte) fromKey},
                new byte[] {(byte) toKey},
                (key, _) -> keys.add(Byte.toUnsignedInt(key[0])));
        return keys;
    }
}
