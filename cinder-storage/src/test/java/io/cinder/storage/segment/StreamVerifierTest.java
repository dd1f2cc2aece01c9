package io.cinder.storage.segment;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StreamVerifierTest {
    @Test
    void acceptsLoadAndMergedSegmentsOfBothFormats() {
        for (int seed = 0; seed < 24; seed++) {
            ByteBuffer bytes = createSegment(seed, seed % 2 == 0, seed % 3 == 0, seed < 2 ? 70_000 : 500);
            assertThatCode(() -> verifyStream(bytes, bytes)).as("seed=%d", seed).doesNotThrowAnyException();
        }
    }

    @Test
    void detectsEveryFlippedBitThatTheFooterDoesNotShow() {
        ByteBuffer intact = createSegment(1, /* sharedTablets= */ true, /* merged= */ true, 5);
        for (int bit = 0; bit < intact.remaining() * Byte.SIZE; bit++) {
            ByteBuffer corrupt = ByteBuffer.allocate(intact.remaining())
                    .put(intact.duplicate())
                    .flip();
            corrupt.array()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThatThrownBy(() -> verifyStream(corrupt, intact))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_DATA);
        }
    }

    private static ByteBuffer createSegment(int seed, boolean sharedTablets, boolean merged, int rowCount) {
        var table = new RandomTable(new Random(seed));
        TableSchema schema = table.getSchema().withSharedTablets(sharedTablets);
        ByteBuffer load = new BatchEncoder()
                .encodeBatch(schema, RandomTable.createBatch(schema, table.generateRows(rowCount)))
                .getFirst()
                .bytes();
        return merged
                ? new SegmentMerger().mergeInMemory(schema, List.of(load, load)).getFirst()
                : load;
    }

    private static void verifyStream(ByteBuffer stream, ByteBuffer stored) {
        var verifier = new StreamVerifier();
        int firstLength = stream.remaining() / 3;
        verifier.addBytes(stream.slice().limit(firstLength));
        verifier.addBytes(stream.slice().position(firstLength));
        verifier.verifySegment(SegmentSource.of(stored));
    }
}
