package io.cinder.format.avro;

import java.io.EOFException;
import java.io.IOException;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/// Avro's binary encoding in an array. Unlike the library's decoder alone, it reads bytes in place, and so allocates
/// nothing for a length that the input only claims. Not thread-safe.
final class AvroInput {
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

    /// Reads the length of a string or of bytes.
    int readLength() throws IOException {
        long length = decoder.readLong();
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
        int index = decoder.readInt();
        if (index < 0 || index >= count) {
            throw new IOException("a union or an enum of %d alternatives has index=%d".formatted(count, index));
        }
        return index;
    }

    /// Reads the item count of the next block of an array or a map, which is 0 at its end.
    long readItemCount() throws IOException {
        long count = decoder.readLong();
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
