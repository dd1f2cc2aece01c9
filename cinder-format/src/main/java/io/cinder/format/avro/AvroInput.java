package io.cinder.format.avro;

import java.io.EOFException;
import java.io.IOException;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/// Avro's binary encoding in an array. Unlike the library's decoder alone, it reads bytes in place, and so allocates
/// nothing for a length that the input only claims. Not thread-safe.
final class AvroInput {
    private static final int VARINT_BITS_PER_BYTE = 7;

    private byte[] bytes = new byte[0];
    private int end;
    private BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, null);

    void setRange(byte[] newBytes, int start, int newEnd) {
        bytes = newBytes;
        end = newEnd;
        decoder = DecoderFactory.get().binaryDecoder(newBytes, start, newEnd - start, decoder);
    }

    BinaryDecoder getDecoder() {
        return decoder;
    }

    byte[] getBytes() {
        return bytes;
    }

    int countRemainingBytes() throws IOException {
        return decoder.inputStream().available();
    }

    int readInt() throws IOException {
        return (int) checkWidth(countRemainingBytes(), decoder.readInt(), Integer.SIZE);
    }

    long readLong() throws IOException {
        return checkWidth(countRemainingBytes(), decoder.readLong(), Long.SIZE);
    }

    /// The library drops the bits of a number's last possible byte that exceed its type.
    ///
    /// @param remainingBytes before `value` was read
    private long checkWidth(int remainingBytes, long value, int bitCount) throws IOException {
        int lastIndex = bitCount / VARINT_BITS_PER_BYTE;
        if (remainingBytes - countRemainingBytes() > lastIndex
                && bytes[end - remainingBytes + lastIndex] >> (bitCount % VARINT_BITS_PER_BYTE) != 0) {
            throw new IOException("an integer has more than the %d bits of its type".formatted(bitCount));
        }
        return value;
    }

    /// Reads the length of a string or of bytes.
    int readLength() throws IOException {
        long length = readLong();
        if (length < 0 || length > countRemainingBytes()) {
            throw new EOFException();
        }
        return (int) length;
    }

    /// Consumes `length` bytes, and returns their offset in [#getBytes].
    int takeBytes(int length) throws IOException {
        int remainingBytes = countRemainingBytes();
        if (length > remainingBytes) {
            throw new EOFException();
        }
        decoder.skipFixed(length);
        return end - remainingBytes;
    }

    /// Reads the index of a union's branch or of an enum's symbol.
    int readIndex(int count) throws IOException {
        int index = readInt();
        if (index < 0 || index >= count) {
            throw new IOException("a union or an enum of %d alternatives has index=%d".formatted(count, index));
        }
        return index;
    }

    /// Reads the item count of the next block of an array or a map, which is 0 at its end.
    long readItemCount() throws IOException {
        long count = readLong();
        if (count >= 0) {
            return count;
        }
        readLength();
        if (count == Long.MIN_VALUE) {
            throw new EOFException();
        }
        return -count;
    }
}
