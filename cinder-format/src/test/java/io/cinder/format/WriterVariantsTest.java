package io.cinder.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.format.parquet.MemoryScratch;
import io.cinder.format.parquet.ParquetReader;
import io.cinder.format.parquet.RandomAccessInput;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream;
import org.junit.jupiter.api.Test;

class WriterVariantsTest {
    /// Three rows of the DECIMAL(9,0) field `id`, written by pyarrow.
    private static final String PARQUET_PAGES =
            "504152311500152415242c15061500150615061c000000020000000601000000010000000200000003";

    private static final String PARQUET_SCHEMA =
            "1504192c35001806736368656d61150200150e1508150218026964250a150015122c5c15001512000000";

    private static final String PARQUET_ROW_GROUPS =
            "191c191c26001c150e19250600191802696415001606164a164a2608491c150015001502003c290619260006000000164a16062608164a00";

    @Test
    void readsLinkedLz4BlocksAndRefusesTheirTruncation() throws IOException {
        byte[] text = "0123456789,abcdefghij\n".repeat(7_000).getBytes(UTF_8);
        var frame = new ByteArrayOutputStream();
        try (var output = new FramedLZ4CompressorOutputStream(
                frame,
                new FramedLZ4CompressorOutputStream.Parameters(
                        FramedLZ4CompressorOutputStream.BlockSize.K64, false, false, true))) {
            output.write(text);
        }
        byte[] bytes = frame.toByteArray();

        assertThat(decodeLz4(Bytes.concat(bytes, bytes))).isEqualTo(Bytes.concat(text, text));
        var independent = new ByteArrayOutputStream();
        try (var output = new LZ4FrameOutputStream(independent)) {
            output.write(text);
        }
        byte[] skippable = {0x53, 0x2a, 0x4d, 0x18, 2, 0, 0, 0, 7, 7};
        assertThat(decodeLz4(Bytes.concat(
                        independent.toByteArray(), bytes, skippable, independent.toByteArray(), skippable)))
                .isEqualTo(Bytes.concat(text, text, text));
        for (int length = 1; length < bytes.length; length++) {
            byte[] truncated = Bytes.concat(bytes, Arrays.copyOf(bytes, length));
            assertThatThrownBy(() -> decodeLz4(truncated))
                    .as("length=%d", length)
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void readsAnEmptyListOfRowGroupsWithoutAnElementType() throws IOException {
        assertThat(openParquet(PARQUET_SCHEMA + "1600190000").getRowGroupCount())
                .isZero();
    }

    @Test
    void refusesAFooterWhoseRowGroupsLackItsRows() {
        assertThatThrownBy(() -> openParquet(PARQUET_SCHEMA + "1606190c00")).hasMessageContaining("rowCount=3");
    }

    @Test
    void refusesATypeLengthOfZeroAsMalformedInput() {
        String footer = PARQUET_SCHEMA.replace("150e1508", "150e1500") + "1606" + PARQUET_ROW_GROUPS + "00";
        assertThatThrownBy(() -> openParquet(footer).openRowGroup(0, new MemoryScratch(0)))
                .isInstanceOfSatisfying(
                        CinderException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.MALFORMED_INPUT));
    }

    private static byte[] decodeLz4(byte[] input) throws IOException {
        try (InputStream decoded = Compression.LZ4.openStream(new ByteArrayInputStream(input))) {
            return decoded.readAllBytes();
        }
    }

    private static ParquetReader openParquet(String footer) throws IOException {
        byte[] file = HexFormat.of()
                .parseHex(PARQUET_PAGES + footer + "%02x000000".formatted(footer.length() / 2) + "50415231");
        return ParquetReader.open(
                ParsedInput.createPlan(List.of(new Column(0, "id", DataType.INT, true)), "format=parquet"),
                new RandomAccessInput() {
                    @Override
                    public long getSizeBytes() {
                        return file.length;
                    }

                    @Override
                    public void readFully(long position, ByteBuffer target) {
                        target.put(file, (int) position, target.remaining());
                    }
                },
                new MemoryScratch(0));
    }
}
