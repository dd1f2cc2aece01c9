package io.cinder.protocol.transaction;

/// How a part of a load depends on the earlier rows of its key tablet. The names are stored.
public enum KeyChange {
    /// Its rows inherit from those that precede its commit.
    PARTIAL_UPDATE,
    /// Its rows are computed from those at [TabletManifest#readVersion].
    UPDATE,
    /// Its tombstones are for the rows that matched a condition at [TabletManifest#readVersion].
    DELETE
}
