package io.cinder.format.scan;

/// Finds UTF-8 byte order marks in a padded buffer.
public final class ByteOrderMarks {
    private static final int MARK_BYTES = 3;

    private ByteOrderMarks() {}

    public static boolean isMarkAt(byte[] buffer, int position) {
        return buffer[position] == (byte) 0xEF
                && buffer[position + 1] == (byte) 0xBB
                && buffer[position + 2] == (byte) 0xBF;
    }

    /// Returns the offset after the marks at `start`. Each program that rewrites a file can add one.
    public static int skipMarks(byte[] buffer, int start, int end) {
        int position = start;
        while (end - position >= MARK_BYTES && isMarkAt(buffer, position)) {
            position += MARK_BYTES;
        }
        return position;
    }
}
