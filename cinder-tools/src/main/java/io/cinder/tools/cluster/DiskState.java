package io.cinder.tools.cluster;

/// The data directory with which a killed process restarts.
public enum DiskState {
    /// As the process left it.
    OWN,
    /// As [LocalProcess#backUpDisk] copied it earlier.
    OLD,
    EMPTY
}
