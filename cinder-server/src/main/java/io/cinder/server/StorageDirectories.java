package io.cinder.server;

import io.cinder.core.runtime.Environment;
import io.cinder.core.runtime.system.LocalDisk;
import io.cinder.core.runtime.system.PooledWorkers;
import io.cinder.server.config.NodeOptions;
import io.cinder.storage.file.DataDirectory;
import io.cinder.storage.store.StorageDevice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/// Turns the setting `storage-directories` into the devices of a node.
final class StorageDirectories {
    private StorageDirectories() {}

    /// A data directory that already holds replicas stays a device, so adding directories never hides data.
    static List<StorageDevice> openDevices(NodeOptions options, Environment environment) throws IOException {
        Path dataDirectory = options.dataDirectory.toAbsolutePath().normalize();
        Set<Path> directories = new LinkedHashSet<>();
        if (options.storageDirectories.isEmpty() || DataDirectory.existsOn(environment.disk())) {
            directories.add(dataDirectory);
        }
        options.storageDirectories.forEach(
                directory -> directories.add(dataDirectory.resolve(directory).normalize()));
        return directories.stream()
                .map(directory -> new StorageDevice(
                        directory.toString(),
                        directory.equals(dataDirectory) ? environment.disk() : LocalDisk.openLazily(directory),
                        directories.size() == 1
                                ? environment.workers()
                                : new PooledWorkers(
                                        environment.scheduler(),
                                        Runtime.getRuntime().availableProcessors()),
                        options.servePurgedRows))
                .toList();
    }
}
