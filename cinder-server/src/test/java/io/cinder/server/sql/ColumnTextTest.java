package io.cinder.server.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.core.batch.ColumnVector;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.Values;
import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ColumnTextTest {
    private final ColumnText text = new ColumnText();

    @Test
    void equalsTextOfObject() {
        var random = new Random(1);
        assertLongText(DataType.BIGINT, Long.MIN_VALUE);
        assertObjectText(DataType.STRING, "é\"😀");
        assertObjectText(DataType.STRING, "");
        assertObjectText(DataType.DOUBLE, 1.5e30);
        assertObjectText(DataType.ofDecimal(38, 2), new BigDecimal("-12345678901234567890123.40"));
        for (int iteration = 0; iteration < 5000; iteration++) {
            long unitMicros = (long) Math.pow(10, random.nextInt(8));
            assertLongText(DataType.BIGINT, random.nextLong() >> random.nextInt(64));
            assertLongText(DataType.ofDecimal(18, random.nextInt(19)), random.nextLong() >> random.nextInt(4, 64));
            assertLongText(DataType.DATE, random.nextLong(-700_000, 2_900_000));
            assertLongText(DataType.DATETIME, (random.nextLong() >> 8) / unitMicros * unitMicros);
        }
    }

    private void assertLongText(DataType type, long value) {
        assertObjectText(type, Values.decodeLong(type, value));
    }

    private void assertObjectText(DataType type, Object value) {
        ColumnVector vector = ColumnVector.create(type, 1);
        vector.setObject(0, value);
        text.formatRows(vector, 0, 1);
        assertThat(new String(text.getBytes(), text.getOffset(0), text.getLength(0), UTF_8))
                .isEqualTo(Values.formatValue(value));
    }
}
