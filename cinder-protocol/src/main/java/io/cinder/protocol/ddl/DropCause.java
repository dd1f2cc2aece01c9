package io.cinder.protocol.ddl;

/// Why an object is in the recycle bin.
public enum DropCause {
    DROP_DATABASE,
    DROP_TABLE,
    DROP_PARTITION,
    TRUNCATE,
    OVERWRITE,
    PARTITION_TTL,

    /// A table that was dropped with `FORCE`, or purged after its drop. Only its name stays, so that a purge can find
    /// it.
    ERASED
}
