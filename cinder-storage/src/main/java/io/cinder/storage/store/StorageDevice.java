package io.cinder.storage.store;

import io.cinder.core.runtime.Disk;
import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.Workers;

/// A directory in which a node stores replicas.
///
/// @param name identifies it in logs, errors and metrics
/// @param workers not shared with another device, so that one that hangs blocks only its own threads
/// @param servesPurgedRows whether the operator accepts its rowsets from before a purge, with their removed rows
public record StorageDevice(String name, Disk disk, Workers workers, boolean servesPurgedRows) {
    /// Returns the data directory of the process.
    public static StorageDevice of(Environment environment) {
        return new StorageDevice(
                "data-directory", environment.disk(), environment.workers(), /* servesPurgedRows= */ false);
    }
}
