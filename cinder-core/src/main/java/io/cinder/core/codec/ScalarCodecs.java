package io.cinder.core.codec;

import com.google.common.primitives.Chars;
import com.google.common.primitives.Primitives;
import com.google.common.primitives.Shorts;
import com.google.common.primitives.SignedBytes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The codecs of the JDK types that have no type parameters.
final class ScalarCodecs {
    private static final Map<Class<?>, ValueCodec> CODECS = Map.ofEntries(
            createEntry(
                    Boolean.class,
                    (writer, value) -> writer.writeSigned(value ? 1 : 0),
                    reader -> reader.readSigned() != 0),
            createEntry(
                    Byte.class,
                    (writer, value) -> writer.writeSigned(value),
                    reader -> SignedBytes.checkedCast(reader.readSigned())),
            createEntry(
                    Short.class,
                    (writer, value) -> writer.writeSigned(value),
                    reader -> Shorts.checkedCast(reader.readSigned())),
            createEntry(
                    Character.class,
                    (writer, value) -> writer.writeSigned(value),
                    reader -> Chars.checkedCast(reader.readSigned())),
            createEntry(Integer.class, (writer, value) -> writer.writeSigned(value), ValueReader::readInt),
            createEntry(Long.class, ValueWriter::writeSigned, ValueReader::readSigned),
            createEntry(
                    Float.class, (writer, value) -> writeDouble(writer, value), reader -> (float) readDouble(reader)),
            createEntry(Double.class, ScalarCodecs::writeDouble, ScalarCodecs::readDouble),
            createEntry(String.class, ValueWriter::writeString, ValueReader::readString),
            createEntry(byte[].class, ValueWriter::writeBytes, ValueReader::readBytes),
            createEntry(ByteBuffer.class, ValueWriter::writeBuffer, ValueReader::readBuffer),
            createEntry(
                    BitSet.class,
                    (writer, value) -> writer.writeBytes(value.toByteArray()),
                    reader -> BitSet.valueOf(reader.readBuffer())),
            createEntry(int[].class, ScalarCodecs::writeInts, ScalarCodecs::readInts),
            createEntry(long[].class, ScalarCodecs::writeLongs, ScalarCodecs::readLongs),
            createEntry(
                    UUID.class,
                    ScalarCodecs::writeUuid,
                    reader -> new UUID(reader.readFixedLong(), reader.readFixedLong())),
            createEntry(
                    Duration.class,
                    (writer, value) -> writeTime(writer, value.getSeconds(), value.getNano()),
                    reader -> Duration.ofSeconds(reader.readSigned(), reader.readSigned())),
            createEntry(
                    Instant.class,
                    (writer, value) -> writeTime(writer, value.getEpochSecond(), value.getNano()),
                    reader -> Instant.ofEpochSecond(reader.readSigned(), reader.readSigned())));

    private ScalarCodecs() {}

    static @Nullable ValueCodec findCodec(Class<?> type) {
        return CODECS.get(Primitives.wrap(type));
    }

    private static <T> Map.Entry<Class<?>, ValueCodec> createEntry(
            Class<T> type, BiConsumer<ValueWriter, T> encoder, Function<ValueReader, T> decoder) {
        return Map.entry(type, ValueCodec.of(type, encoder, decoder));
    }

    private static void writeDouble(ValueWriter writer, double value) {
        writer.writeFixedLong(Double.doubleToRawLongBits(value));
    }

    private static double readDouble(ValueReader reader) {
        return Double.longBitsToDouble(reader.readFixedLong());
    }

    private static void writeUuid(ValueWriter writer, UUID value) {
        writer.writeFixedLong(value.getMostSignificantBits());
        writer.writeFixedLong(value.getLeastSignificantBits());
    }

    private static void writeTime(ValueWriter writer, long seconds, int nanos) {
        writer.writeSigned(seconds);
        writer.writeSigned(nanos);
    }

    private static void writeInts(ValueWriter writer, int[] values) {
        writer.writeUnsigned(values.length);
        for (int value : values) {
            writer.writeSigned(value);
        }
    }

    private static int[] readInts(ValueReader reader) {
        int[] values = new int[reader.readCount()];
        Arrays.setAll(values, _ -> reader.readInt());
        return values;
    }

    private static void writeLongs(ValueWriter writer, long[] values) {
        writer.writeUnsigned(values.length);
        for (long value : values) {
            writer.writeSigned(value);
        }
    }

    private static long[] readLongs(ValueReader reader) {
        long[] values = new long[reader.readCount()];
        Arrays.setAll(values, _ -> reader.readSigned());
        return values;
    }
}
