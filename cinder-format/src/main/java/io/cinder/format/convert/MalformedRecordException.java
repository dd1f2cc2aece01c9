package io.cinder.format.convert;

import static java.util.Objects.requireNonNull;

/// The structure of the input is broken, so the start of the next record is unknown.
public final class MalformedRecordException extends Exception {
    private final int offset;

    public MalformedRecordException(int offset, String reason) {
        super(reason, null, false, false);
        this.offset = offset;
    }

    /// Returns the position of the error in the buffer.
    public int getOffset() {
        return offset;
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }
}
