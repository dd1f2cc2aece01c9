package io.cinder.storage.segment;

import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/// Verifies a segment in the pass that copies it, although the footer, which locates the checksums, comes last.
///
/// A section that ends with its own CRC32C has a constant CRC32C. So the CRC32C of an intact segment follows from the
/// lengths of its sections alone.
public final class StreamVerifier {
    private static final int SECTION_CHECKSUM = 0x48674BC7;

    /// Polynomials are bit-reversed, as in the checksum: the highest bit is the constant term.
    private static final int CRC32C_POLYNOMIAL = 0x82F63B78;

    /// Element `i` is x^(8 * 2^i), the factor that moves a checksum past 2^i further bytes.
    private static final int[] SHIFT_FACTORS = IntStream.iterate(
                    Integer.MIN_VALUE >>> Byte.SIZE, factor -> multiplyPolynomials(factor, factor))
            .limit(Long.SIZE)
            .toArray();

    private final CRC32C checksum = new CRC32C();

    /// Adds the next bytes of the segment, without consuming them.
    public void addBytes(ByteBuffer bytes) {
        checksum.update(bytes.duplicate());
    }

    /// Reads the footer of `copy`, which holds the added bytes, and throws `CORRUPT_DATA` unless they are intact.
    public void verifySegment(SegmentSource copy) {
        int expectedChecksum = computeExpectedChecksum(SegmentFooter.read(copy), copy.getSizeBytes());
        if (expectedChecksum != (int) checksum.getValue()) {
            throw new CinderException(
                    ErrorCode.CORRUPT_DATA,
                    "Corrupt segment: expectedChecksum=%08x, actualChecksum=%08x"
                            .formatted(expectedChecksum, checksum.getValue()));
        }
    }

    private static int computeExpectedChecksum(SegmentFooter footer, long sizeBytes) {
        int result = 0;
        long footerLength = sizeBytes - SegmentFormat.TRAILER_BYTES;
        for (long length : footer.listSectionLengths()) {
            result = appendSection(result, length);
            footerLength -= length;
        }
        return appendSection(appendSection(result, footerLength), SegmentFormat.TRAILER_BYTES);
    }

    private static int appendSection(int prefixChecksum, long length) {
        int shifted = prefixChecksum;
        for (long bits = length; bits != 0; bits &= bits - 1) {
            shifted = multiplyPolynomials(shifted, SHIFT_FACTORS[Long.numberOfTrailingZeros(bits)]);
        }
        return shifted ^ SECTION_CHECKSUM;
    }

    private static int multiplyPolynomials(int left, int right) {
        int product = 0;
        for (int terms = left, multiple = right; terms != 0; terms <<= 1) {
            product ^= multiple & (terms >> 31);
            multiple = (multiple >>> 1) ^ (CRC32C_POLYNOMIAL & -(multiple & 1));
        }
        return product;
    }
}
