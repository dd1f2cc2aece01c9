package io.cinder.core.json;

import com.google.common.base.Ascii;

/// Text is not a value of a nested type. It has no stack trace, because a tolerant load may reject millions of values.
public final class InvalidJsonException extends Exception {
    private static final int MAX_STEP_LENGTH = 64;

    private final String reason;
    private final boolean isMalformed;
    private String path = "";

    public InvalidJsonException(String reason) {
        this(reason, /* isMalformed= */ false);
    }

    InvalidJsonException(String reason, boolean isMalformed) {
        super(null, null, false, false);
        this.reason = reason;
        this.isMalformed = isMalformed;
    }

    /// Returns whether the text breaks the grammar of JSON, rather than a limit or a rule of the type.
    public boolean isMalformed() {
        return isMalformed;
    }

    InvalidJsonException addEnclosingIndex(int index) {
        path = "[" + index + "]" + path;
        return this;
    }

    InvalidJsonException addEnclosingKey(String key) {
        path = "." + abbreviateKey(key) + path;
        return this;
    }

    static String abbreviateKey(String key) {
        return Ascii.truncate(key, MAX_STEP_LENGTH, "...");
    }

    @Override
    public String getMessage() {
        return path.isEmpty() ? reason : "at $" + path + ": " + reason;
    }
}
