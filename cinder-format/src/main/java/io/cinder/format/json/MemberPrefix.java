package io.cinder.format.json;

import io.cinder.core.batch.Words;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The bytes from the end of one value, or from an object's opening brace, to the start of the next value: the key with
/// its punctuation and whitespace. Equal bytes mean the same key and valid syntax, so one comparison replaces both the
/// parsing and the lookup of a key.
final class MemberPrefix {
    private static final int INLINE_BYTES = 2 * Long.BYTES;

    final PathTree parent;
    final PathTree child;
    final int field;
    final int length;
    /// The prefix that followed this one most recently, which is the prediction for the next object.
    @Nullable
    MemberPrefix successor;

    private @Nullable MemberPrefix objectStart;
    private final byte[] bytes;
    private final long firstWord;
    private final long secondWord;

    private final long firstMask;
    private final long secondMask;

    MemberPrefix(PathTree parent, PathTree child, byte[] bytes) {
        this.parent = parent;
        this.child = child;
        this.bytes = bytes;
        field = child.getField();
        length = bytes.length;
        byte[] padded = Arrays.copyOf(bytes, INLINE_BYTES);
        firstWord = Words.readWord(padded, 0);
        secondWord = Words.readWord(padded, Long.BYTES);

        firstMask = Words.maskLowBytes(length);
        secondMask = Words.maskLowBytes(length - Long.BYTES);
    }

    /// Creates an empty prefix, which only holds predictions.
    static MemberPrefix createRoot(PathTree tree) {
        return new MemberPrefix(PathTree.UNUSED, tree, new byte[0]);
    }

    /// Returns the empty prefix whose successor is the first member of the objects in this member's value.
    MemberPrefix getObjectStart(PathTree node) {
        if (objectStart == null || objectStart.child != node) {
            objectStart = createRoot(node);
        }
        return objectStart;
    }

    /// Returns 0 if the first 16 bytes match the input. [#matchesTail] is separate so that each is small enough to
    /// inline.
    long compareHead(byte[] buffer, int start) {
        return ((Words.readWord(buffer, start) ^ firstWord) & firstMask)
                | ((Words.readWord(buffer, start + Long.BYTES) ^ secondWord) & secondMask);
    }

    boolean matchesTail(byte[] buffer, int start, int limit) {
        return start + length <= limit && (length <= INLINE_BYTES || matchesRemainder(buffer, start));
    }

    private boolean matchesRemainder(byte[] buffer, int start) {
        for (int offset = length - Long.BYTES; offset > INLINE_BYTES - Long.BYTES; offset -= Long.BYTES) {
            if (Words.readWord(buffer, start + offset) != Words.readWord(bytes, offset)) {
                return false;
            }
        }
        return true;
    }
}
