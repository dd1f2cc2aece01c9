package io.cinder.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.core.schema.Values;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// Validates JSON text as a value of one nested type, and rewrites it as canonical text in one pass. Not thread-safe.
///
/// The members of a STRUCT can be in any order and letter case, and a missing one is NULL. `col1`, `col2` and so on
/// also name its fields by position. An unknown member or a
/// repeated key is an error, because a value would be lost.
public final class JsonCanonicalizer {
    /// The most arrays and objects that can enclose a value, as in MySQL.
    public static final int MAX_DEPTH = 100;

    /// The keys of a larger object are found in a hash set.
    private static final int MAX_COMPARED_KEY_COUNT = 16;

    /// Defines which spellings an element that is not nested can have.
    @FunctionalInterface
    public interface ScalarConverter {
        /// Returns one of the objects that [Values] lists.
        ///
        /// @param text the characters of a JSON string, or the text of another value
        Object convertScalar(DataType type, String text) throws InvalidJsonException;
    }

    /// A type, and for a STRUCT the state of the one value of it that can be open at a time.
    private static final class Node {
        final DataType type;
        final Node[] children;
        /// By field, its canonical key and the colon.
        final byte[][] prefixes;

        final Map<String, Integer> fieldIndexes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        /// By field, where its member is in the output. A field without a member has the end 0.
        final int[] memberStarts;

        final int[] memberEnds;

        Node(DataType type) {
            this.type = type;
            children =
                    type.fields().stream().map(field -> new Node(field.type())).toArray(Node[]::new);
            prefixes = new byte[children.length][];
            memberStarts = new int[children.length];
            memberEnds = new int[children.length];
            for (int index = 0; index < children.length; index++) {
                prefixes[index] = JsonText.encodePrefix(type.fields().get(index));
                fieldIndexes.put(type.fields().get(index).name(), index);
                fieldIndexes.putIfAbsent(DataType.formatPositionalName(index), index);
            }
        }
    }

    private static final Node JSON_NODE = new Node(DataType.JSON);

    private final Node root;
    private final ScalarConverter scalars;
    private final JsonBuffer output = new JsonBuffer();
    private final JsonLexer lexer = new JsonLexer(output);

    /// The start and end in the output of each compared key of the open objects.
    private int[] keyBounds = new int[0];

    private int keyBoundCount;

    public JsonCanonicalizer(DataType type, ScalarConverter scalars) {
        this.root = new Node(type);
        this.scalars = scalars;
    }

    /// The type `JSON` has no elements to convert.
    public static JsonCanonicalizer forJson() {
        return new JsonCanonicalizer(DataType.JSON, (_, text) -> text);
    }

    public String convertText(String text) throws InvalidJsonException {
        byte[] bytes = text.getBytes(UTF_8);
        return convertBytes(bytes, 0, bytes.length).toString();
    }

    /// Returns a buffer with the canonical text, which the next call overwrites.
    public JsonBuffer convertBytes(byte[] input, int start, int end) throws InvalidJsonException {
        output.truncate(0);
        keyBoundCount = 0;
        lexer.setInput(input, start, end);
        copyValue(root, 0);
        lexer.expectEnd();
        checkSize();
        return output;
    }

    private void copyValue(Node node, int depth) throws InvalidJsonException {
        byte first = lexer.peekToken();
        TypeKind kind = node.type.kind();
        if (first == 'n' && depth > 0) {
            lexer.copyScalar();
        } else if (!node.type.isNested()) {
            int start = output.getLength();
            if (first == '[' || first == '{') {
                copyValue(JSON_NODE, depth);
            } else {
                lexer.copyScalar();
            }
            convertScalar(node.type, start);
        } else if (first != '[' && first != '{' && kind == TypeKind.JSON) {
            lexer.copyScalar();
        } else if (depth == MAX_DEPTH) {
            throw new InvalidJsonException("the nesting depth exceeds the limit of " + MAX_DEPTH);
        } else if ((kind == TypeKind.ARRAY || kind == TypeKind.JSON) && lexer.acceptToken('[')) {
            copyElements(kind == TypeKind.JSON ? node : node.children[0], depth + 1);
        } else if (kind == TypeKind.ARRAY || !lexer.acceptToken('{')) {
            throw new InvalidJsonException(
                    "%s needs a JSON %s".formatted(kind, kind == TypeKind.ARRAY ? "array" : "object"));
        } else if (kind == TypeKind.STRUCT) {
            copyFields(node, depth + 1);
        } else {
            copyMembers(node, depth + 1);
        }
    }

    /// Converts the JSON value from `start` to the end of the output.
    private void convertScalar(DataType type, int start) throws InvalidJsonException {
        if (!CanonicalScalars.completeToken(type, output, start)) {
            output.appendScalar(scalars.convertScalar(type, removeText(start)));
        }
    }

    private String removeText(int start) {
        String text = JsonText.decodeText(output.getBytes(), start, output.getLength());
        output.truncate(start);
        return text;
    }

    private void copyElements(Node element, int depth) throws InvalidJsonException {
        output.appendByte('[');
        for (int index = 0; lexer.hasNextItem(index, ']'); index++) {
            checkSize();
            output.appendSeparator();
            try {
                copyValue(element, depth);
            } catch (InvalidJsonException invalid) {
                throw invalid.addEnclosingIndex(index);
            }
        }
        output.appendByte(']');
    }

    private void copyMembers(Node node, int depth) throws InvalidJsonException {
        boolean isMap = node.type.kind() == TypeKind.MAP;
        int firstBound = keyBoundCount;
        Set<String> laterKeys = null;
        output.appendByte('{');
        for (int index = 0; lexer.hasNextItem(index, '}'); index++) {
            checkSize();
            output.appendSeparator();
            int keyStart = output.getLength();
            if (isMap) {
                copyMapKey(node.children[0].type);
            } else {
                lexer.copyKey();
            }
            int keyEnd = output.getLength();
            laterKeys = index == MAX_COMPARED_KEY_COUNT ? new HashSet<>() : laterKeys;
            if (hasKey(firstBound, keyStart, keyEnd)
                    || (laterKeys != null && !laterKeys.add(decodeKey(keyStart, keyEnd)))) {
                throw createDuplicateError(decodeKey(keyStart, keyEnd));
            }
            if (laterKeys == null) {
                keyBounds = Ints.ensureCapacity(keyBounds, keyBoundCount + 2, keyBoundCount);
                keyBounds[keyBoundCount++] = keyStart;
                keyBounds[keyBoundCount++] = keyEnd;
            }
            lexer.expectToken(':');
            output.appendByte(':');
            try {
                copyValue(isMap ? node.children[1] : node, depth);
            } catch (InvalidJsonException invalid) {
                throw invalid.addEnclosingKey(decodeKey(keyStart, keyEnd));
            }
        }
        output.appendByte('}');
        keyBoundCount = firstBound;
    }

    /// Doris and StarRocks write a numeric key without quotes.
    private void copyMapKey(DataType type) throws InvalidJsonException {
        int start = output.getLength();
        if (lexer.peekToken() == 'n') {
            throw new InvalidJsonException("the key of a MAP cannot be NULL");
        }
        lexer.copyScalar();
        if (output.getBytes()[start] == '"' && CanonicalScalars.completeToken(type, output, start)) {
            return;
        }
        String text = removeText(start);
        try {
            output.appendString(Values.formatValue(scalars.convertScalar(type, text)));
        } catch (InvalidJsonException invalid) {
            throw new InvalidJsonException(
                    "key '%s': %s".formatted(InvalidJsonException.abbreviateKey(text), invalid.getMessage()));
        }
    }

    private boolean hasKey(int firstBound, int keyStart, int keyEnd) {
        byte[] text = output.getBytes();
        for (int bound = firstBound; bound < keyBoundCount; bound += 2) {
            if (keyBounds[bound + 1] - keyBounds[bound] == keyEnd - keyStart
                    && Arrays.equals(text, keyBounds[bound], keyBounds[bound + 1], text, keyStart, keyEnd)) {
                return true;
            }
        }
        return false;
    }

    private String decodeKey(int keyStart, int keyEnd) {
        return JsonText.decodeText(output.getBytes(), keyStart, keyEnd);
    }

    private void copyFields(Node node, int depth) throws InvalidJsonException {
        int structStart = output.getLength();
        Arrays.fill(node.memberEnds, 0);
        boolean isInOrder = true;
        int count = 0;
        output.appendByte('{');
        for (int field = -1; lexer.hasNextItem(count, '}'); count++) {
            output.appendSeparator();
            int memberStart = output.getLength();
            field = copyFieldName(node, field + 1);
            if (node.memberEnds[field] != 0) {
                throw createDuplicateError(node.type.fields().get(field).name());
            }
            try {
                copyValue(node.children[field], depth);
            } catch (InvalidJsonException invalid) {
                throw invalid.addEnclosingKey(node.type.fields().get(field).name());
            }
            node.memberStarts[field] = memberStart;
            node.memberEnds[field] = output.getLength();
            isInOrder &= field == count;
        }
        if (!isInOrder || count < node.children.length) {
            arrangeFields(node, structStart);
        }
        output.appendByte('}');
    }

    /// Copies a key and its colon, and returns the index of its field.
    private int copyFieldName(Node node, int expectedField) throws InvalidJsonException {
        if (expectedField < node.children.length && lexer.copyIfNext(node.prefixes[expectedField])) {
            return expectedField;
        }
        int keyStart = output.getLength();
        lexer.copyKey();
        lexer.expectToken(':');
        String name = removeText(keyStart);
        Integer field = node.fieldIndexes.get(name);
        if (field == null) {
            throw new InvalidJsonException("the STRUCT has no field '%s'; a JSON column takes any key"
                    .formatted(InvalidJsonException.abbreviateKey(name)));
        }
        output.appendBytes(node.prefixes[field]);
        return field;
    }

    private void arrangeFields(Node node, int structStart) {
        byte[] members = Arrays.copyOfRange(output.getBytes(), structStart, output.getLength());
        output.truncate(structStart + 1);
        for (int field = 0; field < node.children.length; field++) {
            output.appendSeparator();
            if (node.memberEnds[field] == 0) {
                output.appendBytes(node.prefixes[field]);
                output.appendNull();
            } else {
                output.appendBytes(
                        members, node.memberStarts[field] - structStart, node.memberEnds[field] - structStart);
            }
        }
    }

    private void checkSize() throws InvalidJsonException {
        if (output.getLength() > DataType.MAX_STRING_BYTES) {
            throw createSizeError();
        }
    }

    public static InvalidJsonException createSizeError() {
        return new InvalidJsonException(
                "too long: a nested value can have %d bytes of JSON text".formatted(DataType.MAX_STRING_BYTES));
    }

    private static InvalidJsonException createDuplicateError(String key) {
        return new InvalidJsonException(
                "the object has the duplicate key '%s'".formatted(InvalidJsonException.abbreviateKey(key)));
    }
}
