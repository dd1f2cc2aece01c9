package io.cinder.protocol.user;

/// What a grant allows.
public enum Privilege {
    /// Load rows, and read the state of loads.
    LOAD,
    /// Read rows.
    SELECT,
    /// Everything within the scope of the grant, DDL included.
    ADMIN,
    /// Read definitions, the load history and metrics, but no row values. It needs feature level 2.
    MONITOR
}
