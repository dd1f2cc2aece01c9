package io.cinder.protocol.transaction;

/// Where the rows of a transaction come from, for the load history. Stored, so constants are only appended.
public enum LoadSource {
    PUSH,
    INSERT,
    FILE_LOAD,
    ROUTINE_LOAD,
    RESTORE,
    VIEW_REPAIR,
    REWRITE
}
