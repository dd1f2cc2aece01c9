package io.cinder.format.json;

import io.cinder.format.convert.MalformedRecordException;
import io.cinder.format.scan.ByteSearch;

/// Steps through the punctuation between records: whitespace, line delimiters, and the brackets and commas of arrays
/// of records. Not thread-safe.
final class RecordSequence {
    private enum State {
        TOP_LEVEL,
        ARRAY_START,
        AFTER_ELEMENT
    }

    private final byte[] lineDelimiter;
    private byte[] buffer = new byte[0];
    private int position;
    private int limit;
    private State state = State.TOP_LEVEL;

    RecordSequence(byte[] lineDelimiter) {
        this.lineDelimiter = lineDelimiter;
    }

    /// @param inArray whether `start` follows an element of an array of records
    void setInput(byte[] buffer, int start, int end, boolean inArray) {
        this.buffer = buffer;
        position = start;
        limit = end;
        state = inArray ? State.AFTER_ELEMENT : State.TOP_LEVEL;
    }

    boolean isInArray() {
        return state != State.TOP_LEVEL;
    }

    /// Returns the start of the next record, or [ByteSearch#NOT_FOUND]. [#finishRecord] must follow a record.
    int findNextRecord() throws MalformedRecordException {
        while (true) {
            if (state == State.TOP_LEVEL && ByteSearch.startsWith(buffer, position, limit, lineDelimiter)) {
                position += lineDelimiter.length;
            } else if (position == limit) {
                return ByteSearch.NOT_FOUND;
            } else if (ByteSearch.isWhitespace(buffer[position])) {
                position++;
            } else if (buffer[position] == (isInArray() ? ']' : '[')) {
                state = isInArray() ? State.TOP_LEVEL : State.ARRAY_START;
                position++;
            } else if (state != State.AFTER_ELEMENT) {
                return position;
            } else if (buffer[position] == ',') {
                return ByteSearch.skipWhitespace(buffer, position + 1, limit);
            } else {
                throw new MalformedRecordException(position, "malformed JSON: expected ',' or ']'");
            }
        }
    }

    void finishRecord(int end) {
        position = end;
        if (state == State.ARRAY_START) {
            state = State.AFTER_ELEMENT;
        }
    }
}
