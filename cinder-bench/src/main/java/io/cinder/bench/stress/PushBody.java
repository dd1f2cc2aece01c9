package io.cinder.bench.stress;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/// CSV rows, which many pushes may share.
record PushBody(ByteBuffer bytes, int rowCount, Map<String, String> headers) {
    static final String COLUMN_NAMES = "id,day,name";

    private static final LocalDate FIRST_DAY = LocalDate.of(2022, 1, 1);

    interface Compressor {
        OutputStream wrapStream(OutputStream output) throws IOException;
    }

    static PushBody generateRows(RandomGenerator random, int sizeBytes, int dayCount) {
        var text = new StringBuilder();
        int rowCount = 0;
        for (; text.length() < sizeBytes; rowCount++) {
            text.append(random.nextInt(Integer.MAX_VALUE))
                    .append(',')
                    .append(FIRST_DAY.plusDays(random.nextInt(dayCount)))
                    .append(",name-")
                    .append(random.nextLong(Long.MAX_VALUE))
                    .append('\n');
        }
        byte[] bytes = text.toString().getBytes(UTF_8);
        return new PushBody(
                ByteBuffer.allocateDirect(bytes.length).put(bytes).flip(), rowCount, Map.of("columns", COLUMN_NAMES));
    }

    PushBody withHeader(String name, String value) {
        Map<String, String> extended = new HashMap<>(headers);
        extended.put(name, value);
        return new PushBody(bytes, rowCount, extended);
    }

    /// Returns equal rows of 1 KB, which take few bytes but the largest blocks of their format.
    static PushBody compressRows(int rowCount, String compression, Compressor compressor) {
        var compressed = new ByteArrayOutputStream();
        try (OutputStream output = compressor.wrapStream(compressed)) {
            output.write(("1," + FIRST_DAY + "," + "xy".repeat(500) + "\n")
                    .repeat(rowCount)
                    .getBytes(UTF_8));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return new PushBody(ByteBuffer.wrap(compressed.toByteArray()), rowCount, Map.of("compress_type", compression));
    }
}
