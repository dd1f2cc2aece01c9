package io.cinder.protocol.transaction;

/// Where the rows of a transaction come from, for the load history. Stored, so constants are only appended.
public enum LoadSource {
    PUSH,
    INSERT,
    FILE_LOAD,
    ROUTINE_LOAD,
    RESTORE,
    VIEW_REPAIR,
    REWRITE,
    STANDBY;

    /// Returns false if it only derives, moves or copies rows, and so may write to a read-only database.
    public boolean changesRows() {
        return this != VIEW_REPAIR && this != REWRITE && this != STANDBY;
    }
}
