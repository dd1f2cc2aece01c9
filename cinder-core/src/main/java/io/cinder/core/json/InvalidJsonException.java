package io.cinder.core.json;

import com.google.common.base.Ascii;

/// Text is not a value of a nested type. It has no stack trace, because a tolerant load may reject millions of values.
public final class InvalidJsonException extends Exception {
    private static final int MAX_STEP_LENGTH = 64;

    private final String reason;
    private String path = "";

    public InvalidJsonException(String reason) {
        super(null, null, false, false);
        this.reason = reason;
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
