package io.cinder.server.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinder.sql.statement.SqlText;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class BinaryValuesTest {
    private static final int DATETIME_TYPE = 12;

    @Test
    void dateTimeParameterKeepsItsUtcOffset() {
        ByteBuf payload = Unpooled.buffer().writeByte(13).writeShortLE(2027);
        payload.writeBytes(new byte[] {1, 8, 10, 0, 0}).writeIntLE(0).writeShortLE(-150);
        assertThat(SqlText.formatLiteral(BinaryValues.readValue(payload, DATETIME_TYPE)))
                .isEqualTo("'2027-01-08 10:00:00-02:30'");
    }
}
