package io.cinder.format.json;

import io.cinder.format.scan.Words;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The bytes from the end of one value, or from an object's opening brace, to the start of the next value: the key with
/// its punctuation and whitespace. Equal bytes mean the same key and valid syntax, so one comparison replaces both the
/// parsing and the lookup of a key.
final class MemberPrefix {
    private static final int INLINE_BYTES = 3 * Long.BYTES;

    final PathTree parent;
    final PathTree child;
    final int length;
    /// The prefix that followed this one most recently, which is the prediction for the next object.
    @Nullable
    MemberPrefix successor;
    /// The first prefix inside this member's value, when that was last an object.
    @Nullable
    MemberPrefix firstNested;

    private final byte[] bytes;
    private final long firstWord;
    private final long secondWord;
    private final long thirdWord;
    private final long firstMask;
    private final long secondMask;
    private final long thirdMask;

    MemberPrefix(PathTree parent, PathTree child, byte[] bytes) {
        this.parent = parent;
        this.child = child;
        this.bytes = bytes;
        length = bytes.length;
        byte[] padded = Arrays.copyOf(bytes, INLINE_BYTES);
        firstWord = Words.readWord(padded, 0);
        secondWord = Words.readWord(padded, Long.BYTES);
        thirdWord = Words.readWord(padded, 2 * Long.BYTES);
        firstMask = maskBytes(length);
        secondMask = maskBytes(length - Long.BYTES);
        thirdMask = maskBytes(length - 2 * Long.BYTES);
    }

    /// Creates the holder of the predictions for values that are not members: records and array elements.
    static MemberPrefix createRoot(PathTree tree) {
        return new MemberPrefix(PathTree.UNUSED, tree, new byte[0]);
    }

    boolean matchesInput(byte[] buffer, int start, int limit) {
        long difference = ((Words.readWord(buffer, start) ^ firstWord) & firstMask)
                | ((Words.readWord(buffer, start + Long.BYTES) ^ secondWord) & secondMask)
                | ((Words.readWord(buffer, start + 2 * Long.BYTES) ^ thirdWord) & thirdMask);
        return difference == 0
                && start + length <= limit
                && (length <= INLINE_BYTES || Arrays.equals(buffer, start, start + length, bytes, 0, length));
    }

    private static long maskBytes(int count) {
        return count >= Long.BYTES ? -1L : (1L << (8 * Math.max(count, 0))) - 1;
    }
}
