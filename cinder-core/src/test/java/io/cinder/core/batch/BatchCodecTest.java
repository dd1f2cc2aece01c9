package io.cinder.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.schema.DataType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
    private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.ofDecimal(38, 0), DataType.STRING);
    private static final List<Object> FIRST_ROW = List.of(-1L, new BigDecimal(-2), "first");

    @Test
    void encodesNullIndependentlyOfTheEarlierValueInItsRow() {
        ByteBuffer encoded = encodeWithNullsOver(List.of(-7L, new BigDecimal(-8), "secret"));

        assertThat(encoded).isEqualTo(encodeWithNullsOver(List.of(0L, BigDecimal.ZERO, "")));
        ColumnBatch decoded = BatchCodec.decodeBatch(encoded, TYPES);
        assertThat(decoded.getRow(0)).isEqualTo(FIRST_ROW);
        assertThat(decoded.getRow(1)).containsOnlyNulls();
    }

    private static ByteBuffer encodeWithNullsOver(List<Object> secondRow) {
        ColumnBatch batch = ColumnBatch.create(TYPES, 2);
        batch.addRow(FIRST_ROW);
        batch.addRow(secondRow);
        batch.getVectors().forEach(vector -> vector.setNull(1));
        BatchCodec.Part part = BatchCodec.splitBatch(batch, Integer.MAX_VALUE).next();
        ByteBuffer output = ByteBuffer.allocate((int) part.sizeBytes());
        BatchCodec.encodePart(part, output);
        return output.flip();
    }
}
