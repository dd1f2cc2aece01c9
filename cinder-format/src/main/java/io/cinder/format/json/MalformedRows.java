package io.cinder.format.json;

import io.cinder.format.scan.ByteSearch;

/// Counts the rows in JSON text that cannot be parsed, from its brackets alone. It ignores quotes, because a stray one
/// swaps strings and structure. If an object may be a row, it counts.
final class MalformedRows {
    private MalformedRows() {}

    /// @param hasRoot whether `json_root` is set, so that the elements of a nested array can be rows
    static int countRows(byte[] buffer, int start, int end, boolean hasRoot) {
        int recordCount = 0;
        int elementCount = 0;
        int parentRecordCount = 0;
        boolean recordHasElement = false;
        int objectDepth = 0;
        int arrayDepth = 0;
        byte previous = 0;
        for (int position = start; position < end; position++) {
            byte current = buffer[position];
            switch (current) {
                case '{' -> {
                    if (objectDepth == 0
                            || (previous != ':' && arrayDepth == 0 && startsKey(buffer, position + 1, end))) {
                        recordCount++;
                        recordHasElement = false;
                        objectDepth = 0;
                        arrayDepth = 0;
                    } else if (previous != ':' && arrayDepth > 0) {
                        elementCount++;
                        parentRecordCount += recordHasElement ? 0 : 1;
                        recordHasElement = true;
                    }
                    objectDepth++;
                }
                case '}' -> objectDepth = Math.max(objectDepth - 1, 0);
                case '[' -> arrayDepth++;
                case ']' -> arrayDepth = Math.max(arrayDepth - 1, 0);
                default -> {}
            }
            previous = ByteSearch.isWhitespace(current) ? previous : current;
        }
        if (hasRoot) {
            return Math.max(1, recordCount - parentRecordCount + elementCount);
        }
        // In an array of records, one that is cut inside a nested array encloses those after it.
        boolean enclosesRecords = objectDepth > 0 && buffer[ByteSearch.skipWhitespace(buffer, start, end)] == '[';
        return Math.max(1, recordCount + (enclosesRecords ? elementCount : 0));
    }

    private static boolean startsKey(byte[] buffer, int start, int end) {
        int position = ByteSearch.skipWhitespace(buffer, start, end);
        return position < end && buffer[position] == '"';
    }
}
